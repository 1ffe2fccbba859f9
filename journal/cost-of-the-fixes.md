# What the fixes of 0.3.0 cost

**Writable lagging mounts are much slower.** Fourteen mounts, twelve of them of that kind, no longer carry 15,000 ops/s: they saturate at 11,000 to 13,000.
At 6,000 ops/s, the median read takes 1.7 instead of 0.19 ms. Reading small files through one takes 3.4 to 6 times as long.
The medians of the other jobs rose by up to 31%, most by under 10%. Nothing was tuned. The [second](#second-measurement) and [third](#third-measurement) measurements have later commits.

## Method

`5089051` (0.2.0) and `7359133` (0.3.0 before its last fixes) ran alternately, three times each and without a warm-up, as root on an otherwise idle
virtual machine with 32 AMD EPYC vCPUs and Linux 6.18. All runs are shown, in order. The host has other tenants: the vCPUs waited 9, 4 and 16 s for it
in the runs of 0.2.0, and 17, 23 and 21 s in those of 0.3.0. Both builds use the optimization profile of `4642238`, which predates the fixes.

```sh
scripts/build
scripts/benchmark jobs --trees headers large --jobs cp-in tar-in cp-out find rm --files 2000 --large-file-mib 256
scripts/benchmark sync --files 20000
scripts/benchmark headline --duration 20 --mounts 14 --caches 2 --workload farm --files 20000 15000
```

## Fourteen mounts while masters fail

15,000 ops/s are offered. No operation failed, and each run had two elections. The last five rows are measured before the first fault.

| | 0.2.0 | 0.3.0 |
| --- | --- | --- |
| Completed ops/s | 15,005, 14,983, 14,905 | **11,229, 10,852, 11,390** |
| Reads: p50 in ms | 0.30, 0.29, 0.32 | 4,063, 4,456, 3,768 |
| Reads: p99 | 2.4, 2.2, 2.9 | 6,423, 7,275, 6,095 |
| Mutations: p50 | 2.0, 1.9, 2.1 | 4,129, 4,653, 3,899 |
| Mutations: p99 | 6.9, 5.9, 10.1 | 6,750, 7,602, 6,423 |
| Slowest operation | 43, 43, 62 | 7,346, 8,603, 6,903 |
| Mutations/s | 4,550, 4,511, 4,492 | 3,398, 3,182, 3,335 |
| Queries/s | 1,719, 1,646, 1,704 | 11,713, 11,101, 11,553 |
| The mounts' replies to the kernel per second | 62,683, 62,526, 62,650 | 161,742, 151,936, 158,992 |
| Cores used by the mounts | 6.3, 6.4, 6.3 | 10.2, 10.0, 10.0 |
| Cores used by the masters | 5.6, 5.6, 5.6 | 4.3, 4.4, 4.2 |

The loop is open, so the latencies of 0.3.0 are those of a backlog that grows for as long as the run lasts.
Three further runs at 6,000 and 9,000 ops/s gave no figures, because their results and exit statuses were not kept.

## Ordinary programs and sync

In seconds. The tree has 2,000 files, the large file 256 MiB, and `sync` copies 20,000 files. Changes go through a strict mount.

| Job | 0.2.0 | 0.3.0 | Ratio of the medians |
| --- | --- | --- | --- |
| `cp -r` in | 3.86, 4.20, 4.12 | 3.92, 3.97, 4.87 | 0.96 |
| `tar x` | 8.03, 8.12, 8.48 | 8.03, 8.56, 9.77 | 1.05 |
| `rm -rf` | 1.64, 1.66, 1.59 | 1.80, 1.64, 1.70 | 1.03 |
| `cp -r` out, strict | 1.83, 1.76, 1.67 | 1.69, 1.86, 2.21 | 1.06 |
| The same again | 1.61, 1.57, 1.50 | 1.49, 1.62, 1.85 | 1.03 |
| `cp -r` out, read-only lagging | 0.58, 0.62, 0.58 | 0.54, 0.56, 0.72 | 0.96 |
| The same again | 0.39, 0.42, 0.39 | 0.45, 0.40, 0.54 | 1.15 |
| **`cp -r` out, writable lagging** | 0.54, 0.48, 0.53 | 1.79, 1.85, 2.17 | 3.50 |
| **The same again** | 0.42, 0.40, 0.39 | 1.90, 1.63, 1.98 | 4.76 |
| `find`, strict | 0.279, 0.257, 0.218 | 0.257, 0.247, 0.251 | 0.98 |
| `find`, read-only lagging | 0.047, 0.049, 0.044 | 0.041, 0.048, 0.045 | 0.96 |
| **`find`, writable lagging** | 0.048, 0.043, 0.040 | 0.226, 0.264, 0.305 | 6.14 |
| Large file in | 2.08, 2.03, 1.97 | 2.01, 2.11, 2.16 | 1.04 |
| Large file out, strict | 0.99, 0.30, 0.27 | 0.29, 0.32, 0.31 | 1.03 |
| The same again | 0.98, 0.34, 0.30 | 0.40, 0.34, 0.39 | 1.13 |
| Large file out, read-only lagging | 0.43, 0.44, 0.54 | 0.59, 0.52, 0.57 | 1.31 |
| The same again | 0.33, 0.25, 0.25 | 0.30, 0.34, 0.28 | 1.18 |
| Large file out, writable lagging | 0.48, 0.44, 0.47 | 0.49, 0.47, 0.51 | 1.06 |
| The same again | 0.29, 0.26, 0.32 | 0.35, 0.29, 0.37 | 1.23 |
| `sync` in | 0.53, 0.63, 0.57 | 0.67, 0.70, 0.58 | 1.18 |
| The same, unchanged | 0.08, 0.08, 0.07 | 0.08, 0.08, 0.09 | 1.00 |
| `sync` out | 0.23, 0.23, 0.21 | 0.25, 0.25, 0.24 | 1.09 |
| The same, unchanged | 0.07, 0.05, 0.06 | 0.07, 0.07, 0.06 | 1.17 |
| `sync --base` | 0.58, 0.54, 0.54 | 0.58, 0.78, 0.65 | 1.20 |
| `rm --recursive` | 0.16, 0.16, 0.17 | 0.18, 0.17, 0.17 | 1.06 |

## Second measurement

`5089051` and `cadb0b3` (0.3.0 with the later fixes) ran in the same way, on a machine of the same kind. Every command exited with status 0.
The vCPUs waited 0.3, 0.8 and 1.3 s for the host in the runs of 0.2.0, and **13, 44 and 2.2 s** in those of 0.3.0. The p99 and the highest rate of 0.3.0
follow that order, so its third run is the most comparable one. Both rates ran on one cluster, the lower first.

```sh
scripts/benchmark headline --duration 20 --mounts 14 --caches 2 --workload farm --files 20000 6000 15000
scripts/benchmark jobs --trees headers --jobs cp-in tar-in cp-out find rm --files 2000
```

No operation failed, and each rate had two elections in each run. The last five rows are measured before the first fault.

| | 0.2.0 at 6,000 ops/s | 0.3.0 at 6,000 | 0.2.0 at 15,000 | 0.3.0 at 15,000 |
| --- | --- | --- | --- | --- |
| Completed ops/s | 5,991, 5,982, 6,013 | 5,999, 5,978, 6,005 | 14,968, 14,940, 14,942 | **11,926, 10,951, 13,143** |
| Reads: p50 in ms | 0.19, 0.19, 0.19 | **1.79, 1.68, 1.54** | 0.23, 0.25, 0.26 | 3,080, 4,522, 1,524 |
| Reads: p99 | 1.4, 1.5, 1.4 | 8.8, 13.8, 7.1 | 1.6, 1.7, 1.9 | 4,850, 7,012, 2,425 |
| Reads: slowest | 71, 46, 21 | 56, 53, 53 | 38, 32, 54 | 5,732, 7,744, 3,807 |
| Mutations: p50 | 1.23, 1.28, 1.23 | **2.91, 2.85, 2.62** | 1.58, 1.68, 1.76 | 3,211, 4,588, 1,589 |
| Mutations: p99 | 4.8, 4.9, 4.0 | 11.5, 19.7, 9.6 | 5.6, 5.3, 6.4 | 5,243, 7,406, 3,080 |
| Mutations: slowest | 59, 83, 60 | 88, 71, 74 | 63, 43, 59 | 5,955, 7,887, 3,914 |
| Mutations/s | 1,835, 1,809, 1,839 | 1,843, 1,868, 1,837 | 4,525, 4,532, 4,478 | 3,512, 3,365, 4,051 |
| Queries/s | 1,164, 1,235, 1,188 | 6,557, 6,654, 6,563 | 559, 575, 541 | 10,700, 10,283, 12,345 |
| The mounts' replies to the kernel per second | 25,917, 25,458, 25,564 | 87,089, 87,081, 86,537 | 61,485, 62,433, 61,986 | 167,990, 161,643, 195,081 |
| Cores used by the mounts | 6.1, 6.2, 6.2 | 7.5, 7.6, 7.7 | 6.2, 6.3, 6.3 | 10.2, 9.9, 10.6 |
| Cores used by the masters | 5.2, 5.2, 5.2 | 5.4, 5.4, 5.4 | 5.6, 5.6, 5.6 | 4.5, 4.6, 4.5 |

At 6,000 ops/s, 0.3.0 has no backlog, but the p99 of its mutations exceeds the benchmark's limit of 10 ms in two of the three runs.

| Job, in seconds | 0.2.0 | 0.3.0 | Ratio of the medians |
| --- | --- | --- | --- |
| `cp -r` in | 3.38, 3.79, 3.48 | 4.12, 3.82, 3.54 | 1.10 |
| `tar x` | 7.30, 7.70, 7.53 | 8.72, 8.45, 7.53 | 1.12 |
| `rm -rf` | 1.74, 1.84, 1.66 | 1.72, 1.46, 1.69 | 0.97 |
| `cp -r` out, strict | 1.79, 1.58, 1.74 | 1.80, 1.83, 1.69 | 1.03 |
| The same again | 1.50, 1.59, 1.62 | 1.59, 1.65, 1.58 | 1.00 |
| `cp -r` out, read-only lagging | 0.54, 0.60, 0.56 | 0.44, 0.51, 0.54 | 0.91 |
| The same again | 0.37, 0.41, 0.39 | 0.37, 0.39, 0.40 | 1.00 |
| **`cp -r` out, writable lagging** | 0.46, 0.51, 0.51 | 1.75, 1.76, 1.72 | 3.44 |
| **The same again** | 0.37, 0.39, 0.36 | 1.61, 1.57, 1.76 | 4.34 |
| `find`, strict | 0.267, 0.238, 0.248 | 0.251, 0.192, 0.260 | 1.01 |
| `find`, read-only lagging | 0.036, 0.040, 0.047 | 0.051, 0.049, 0.047 | 1.23 |
| **`find`, writable lagging** | 0.048, 0.045, 0.045 | 0.233, 0.250, 0.245 | 5.44 |

`cp -r` in and `tar x` make the same requests in both versions, and their ranges overlap. The large file and `sync` were not repeated.

## Third measurement

`61b0ba3` and `c96b32e`, both 0.3.0, ran in the same way. Among other fixes, the later one adds [the log's parity block](bugs/damaged-last-batch.md)
and [the removal marker of `sync --delete`](bugs/fetch-during-sync-deletion.md). **`sync --delete` takes about 1 ms more for each top directory
that it deletes.** The ranges of all other figures overlap. Every command exited with status 0, and no operation failed.
The vCPUs waited 1, **68** and 4 s for the host in the runs of `61b0ba3`, and **46**, 9 and 13 s in those of `c96b32e`, which can hide a small cost.

The commands are those of the second measurement, and:

```sh
scripts/benchmark headline --duration 20 --mounts 0 --caches 2 --files 100000 100000
scripts/benchmark sync --files 20000
```

| Load, with two elections each | Figure, latencies in ms | `61b0ba3` | `c96b32e` |
| --- | --- | --- | --- |
| 14 mounts, 6,000 ops/s | Completed ops/s | 5,984, 5,997, 6,003 | 5,990, 5,970, 5,969 |
| | Reads: p50 | 1.39, 2.56, 1.55 | 2.18, 1.73, 1.76 |
| | Reads: p99 | 5.9, 49.7, 6.8 | 18.2, 58.9, 8.3 |
| | Mutations: p50 | 2.37, 3.87, 2.66 | 3.36, 2.85, 2.88 |
| | Mutations: p99 | 8.3, 95.2, 9.5 | **24.1, 115.7, 12.4** |
| | Slowest operation | 64, 362, 58 | 100, **644**, 102 |
| 14 mounts, 15,000 ops/s | Completed ops/s | 13,434, 10,980, 12,421 | 10,961, 12,659, 11,620 |
| | Reads: p99 | 2,015, 6,947, 3,736 | 6,947, 3,310, 5,505 |
| | Mutations: p99 | 2,687, 7,406, 4,325 | 7,275, 3,899, 5,833 |
| | Slowest operation | 2,898, 8,112, 5,000 | 8,336, 4,423, 6,355 |
| The client library, 100,000 ops/s | Completed ops/s | 100,010, 99,996, 99,887 | 99,943, 99,873, 100,022 |
| | Reads: p50 | 0.77, 0.80, 0.75 | 0.78, 0.71, 0.77 |
| | Reads: p99 | 7.7, 5.1, 4.6 | 5.1, 3.8, 7.7 |
| | Mutations: p50 | 1.49, 1.70, 1.54 | 1.58, 1.41, 1.58 |
| | Mutations: p99 | 8.0, 5.8, 5.4 | 5.8, 4.8, 7.9 |
| | Slowest operation | 152, 80, 85 | 82, 92, 128 |

At 6,000 ops/s, `c96b32e` missed the benchmark's limit of 10 ms in all three runs, and `61b0ba3` in one. The median latencies follow the order of
the waits for the host. The tail of the second run of `c96b32e` does not: 23 calls took over 500 ms, and no cause is known.

| Job, in seconds | `61b0ba3` | `c96b32e` | Ratio of the medians |
| --- | --- | --- | --- |
| `cp -r` in | 3.57, 4.42, 3.85 | 3.92, 3.56, 3.63 | 0.94 |
| `tar x` | 7.76, 9.16, 7.90 | 8.19, 7.94, 7.88 | 1.00 |
| `rm -rf` | 1.70, 1.67, 1.72 | 1.99, 1.63, 1.72 | 1.01 |
| `cp -r` out, strict | 1.83, 1.78, 1.66 | 1.86, 1.76, 1.78 | 1.00 |
| The same again | 1.52, 1.61, 1.55 | 1.55, 1.47, 1.59 | 1.00 |
| `cp -r` out, read-only lagging | 0.53, 0.54, 0.51 | 0.54, 0.49, 0.54 | 1.02 |
| The same again | 0.38, 0.39, 0.37 | 0.42, 0.36, 0.46 | 1.08 |
| `cp -r` out, writable lagging | 1.59, 1.88, 1.73 | 1.83, 1.68, 1.75 | 1.01 |
| The same again | 1.65, 1.73, 1.72 | 1.67, 1.42, 1.47 | 0.85 |
| `find`, strict | 0.265, 0.242, 0.232 | 0.235, 0.246, 0.296 | 1.02 |
| `find`, read-only lagging | 0.046, 0.045, 0.046 | 0.052, 0.042, 0.039 | 0.91 |
| `find`, writable lagging | 0.242, 0.238, 0.212 | 0.232, 0.231, 0.203 | 0.97 |
| `sync` in | 0.49, 0.65, 0.61 | 0.60, 0.57, 0.53 | 0.93 |
| The same, unchanged | 0.09, 0.09, 0.08 | 0.09, 0.09, 0.09 | 1.00 |
| `sync` out | 0.24, 0.25, 0.20 | 0.23, 0.19, 0.20 | 0.83 |
| The same, unchanged | 0.06, 0.07, 0.07 | 0.07, 0.06, 0.06 | 0.86 |
| `sync --base` | 0.57, 0.62, 0.63 | 0.69, 0.54, 0.52 | 0.87 |
| `rm --recursive` | 0.17, 0.17, 0.16 | 0.17, 0.17, 0.17 | 1.00 |
| **`sync --delete`, 200 directories of 100 files** | 0.19, 0.21, 0.18 | 0.43, 0.40, 0.40 | 2.11 |
| **`sync --delete`, 2,000 directories of one file** | 1.16, 1.14, 1.09 | 3.64, 3.28, 3.30 | 2.89 |

No script in `benchmarks` has the last two rows. They time `quorumfs sync --delete EMPTY_DIRECTORY quorumfs:/TREE` on five masters,
where the directories are direct children of `TREE` and each file has 1,000 bytes.

## Causes

These follow from the request counts and the entries of the bugs. No fix was measured alone.

- [Resolving the paths of changes at the masters](bugs/stale-path-change.md) explains the large differences. The kernel caches no names or attributes
  of a writable lagging mount, so its requests for each file rose from 5.3 to 28.7 in `cp -r` and from 0.31 to 4 in `find`, the counts of a strict mount.
  Under the mixed load, an operation takes about 14 replies instead of 4, and there are 3.5 queries for each mutation instead of 0.4.
- [The kernel's permission checks](bugs/kernel-permission-checks.md) do not show here: a strict mount has the same requests for each file in both versions
  (17.9 for `cp -r` in, 21.8 for `tar x`, 28.7 for `cp -r` out, 5.6 for `rm -rf`). Other users, Linux 7.3 and parallel creates in one directory of a strict
  mount, where that entry expects a cost, were not measured alone or at all.
- `sync` is 9 to 20% slower when it copies. It now [checks its source for changes](bugs/undetected-source-change.md) and
  [makes a fetch durable](bugs/fetch-not-durable.md), but runs of under a second cannot attribute that difference.
- The first read of the large file through a read-only lagging mount is 31% slower, with the same requests and overlapping ranges. No cause is known.

## Not measured again

The client library's highest rates, private directories, mounts above 15,000 ops/s, streaming writes, reads from a warm cache, the other filesystems, and [sizing](../docs/sizing.md).

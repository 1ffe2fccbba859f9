# What the fixes of 0.3.0 cost

**Writable lagging mounts are much slower.** Fourteen mounts, twelve of them of that kind, no longer carry 15,000 ops/s: they saturate at about 11,000.
Reading small files through one takes 3.5 to 6 times as long. The other medians rose by up to 31%, most by under 10%. Nothing was tuned.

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
**Its latency below saturation is unknown.** Three further runs at 6,000 and 9,000 ops/s gave no figures, because their results and exit statuses were not kept.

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

## Causes

These follow from the request counts and the entries of the bugs. No fix was measured alone.

- [Resolving the paths of changes at the masters](bug-stale-path-change.md) explains the large differences. The kernel caches no names or attributes
  of a writable lagging mount, so its requests for each file rose from 5.3 to 28.7 in `cp -r` and from 0.31 to 4 in `find`, the counts of a strict mount.
  Under the mixed load, an operation takes about 14 replies instead of 4, and there are 3.5 queries for each mutation instead of 0.4.
- [The kernel's permission checks](bug-kernel-permission-checks.md) do not show here: a strict mount has the same requests for each file in both versions
  (17.9 for `cp -r` in, 21.8 for `tar x`, 28.7 for `cp -r` out, 5.6 for `rm -rf`). Other users, Linux 7.3 and parallel creates in one directory of a strict
  mount, where that entry expects a cost, were not measured alone or at all.
- `sync` is 9 to 20% slower when it copies. It now [checks its source for changes](bug-undetected-source-change.md) and
  [makes a fetch durable](bug-fetch-not-durable.md), but runs of under a second cannot attribute that difference.
- The first read of the large file through a read-only lagging mount is 31% slower, with the same requests and overlapping ranges. No cause is known.

## Not measured again

The client library, private directories, rates above 15,000 ops/s, streaming writes, reads from a warm cache, the other filesystems, and [sizing](../docs/sizing.md).

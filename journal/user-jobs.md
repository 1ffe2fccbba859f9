# What the rewrite for correctness cost the jobs of users

Between `c021cf0` and `e02a5d9`, the mount, its caches, permissions and the copier were rewritten for correctness, and
nothing had been timed. The existing benchmarks issue synthetic operations, so [`scripts/benchmark jobs`](../docs/bench.md#user-jobs)
was added to run ordinary programs.

**Before Linux 7.3, jobs on small files take 1.1 to 5 times as long as before, and 14 mounts no longer sustain 20,000 ops/s.**
The client library, large files and `quorumfs cp` are about level. None of the regressions is fixed yet.

## Counting upcalls

| Option | Outcome |
| --- | --- |
| A metric of the daemon | The released binary has none, and neither have other filesystems |
| The daemon's `write` calls in `/proc` | They include notifications and wake-ups, and do not tell the type |
| The tracepoint `fuse_request_send`, in counters that the job inherits | Chosen. It counts by type, for any FUSE filesystem |

## Runs

One 32-core virtual machine ran the two commits alternately, three times each, with default settings, on Linux 6.18.
Its vCPUs waited 33 and 43 s for the host in the first pair of runs, and at most 8 s in each of the others.

```sh
scripts/benchmark jobs --trees headers --files 750
scripts/benchmark jobs --trees uneven large --files 200 --large-file-mib 256 --jobs cp-in cp-out upload download
scripts/benchmark headline --files 200000 --duration 12 80000
scripts/benchmark headline --files 200000 --duration 12 20000 --mounts 14 --caches 2
quorumfs bench create --duration 3s --keep-files
```

Seconds for 750 headers, and upcalls / queries / commits per file, which hardly varied:

| Job | `c021cf0` | `e02a5d9` | Counts before | Counts after |
| --- | --- | --- | --- | --- |
| `cp -r` in | 1.47, 1.70, 1.64 | 2.78, 2.45, 2.70 | 10.2 / 0.11 / 2.1 | 17.3 / 6.2 / 2.1 |
| `cp -a` in | 2.35, 3.03, 2.55 | 4.17, 3.78, 3.94 | 15.1 / 0.31 / 4.4 | 22.6 / 7.8 / 4.5 |
| `tar x` in | 3.24, 3.78, 3.43 | 4.92, 4.80, 4.64 | 14.0 / 0.21 / 6.6 | 21.8 / 7.0 / 6.6 |
| `rsync -a` in | 3.68, 3.96, 3.53 | 6.29, 6.35, 6.47 | 24.0 / 1.4 / 6.7 | 39.3 / 14.6 / 6.7 |
| `cp -r` out, strict | 1.27, 1.38, 1.33 | 2.83, 2.63, 2.86 | 16.9 / 2.2 / 0.26 | 27.2 / 11.4 / 0.23 |
| The same again | 1.05, 1.17, 1.02 | 2.44, 2.34, 2.55 | 16.9 / 1.3 / 0.01 | 27.2 / 9.7 / 0.02 |
| `cp -r` out, lagging | 1.29, 1.46, 1.44 | 2.22, 1.91, 2.14 | 10.2 / 4.5 / 0.12 | 27.2 / 2.2 / 0.02 |
| The same again | 0.90, 1.03, 1.06 | 1.52, 1.33, 1.45 | 9.8 / 4.3 / 0.01 | 27.2 / 0.1 / 0.01 |
| `cp -r` out, writable lagging | 1.18, 1.39, 1.38 | 1.76, 1.83, 1.93 | 10.2 / 4.5 / 0.12 | 27.2 / 2.2 / 0.01 |
| The same again | 0.91, 0.94, 1.06 | 1.40, 1.39, 1.42 | 9.8 / 4.3 / 0.01 | 27.2 / 0.1 / 0 |
| `find`, strict | 0.28, 0.30, 0.33 | 0.47, 0.46, 0.54 | 3.1 / 1.3 / 0.21 | 4.5 / 2.7 / 0.21 |
| `find`, lagging | 0.26, 0.22, 0.23 | 0.27, 0.28, 0.29 | 3.1 / 1.4 / 0.11 | 4.5 / 1.2 / 0 |
| `find`, writable lagging | 0.21, 0.18, 0.25 | 0.29, 0.26, 0.28 | 3.1 / 1.4 / 0.11 | 4.5 / 1.2 / 0 |
| `ls -lR`, strict | 0.32, 0.40, 0.43 | 1.88, 1.90, 1.79 | 6.7 / 1.2 / 0.21 | 23.0 / 11.3 / 0.22 |
| `ls -lR`, lagging | 0.21, 0.29, 0.25 | 0.77, 0.81, 0.82 | 3.5 / 1.9 / 0.11 | 23.0 / 1.3 / 0 |
| `ls -lR`, writable lagging | 0.25, 0.29, 0.27 | 0.82, 0.78, 0.80 | 3.5 / 1.8 / 0.11 | 23.0 / 1.3 / 0 |
| `rm -rf` | 0.64, 0.70, 0.93 | 1.16, 1.12, 1.07 | 3.6 / 0.53 / 1.1 | 6.3 / 3.3 / 1.1 |
| `quorumfs cp` in | 0.15, 0.16, 0.16 | 0.16, 0.14, 0.15 | 0 / 0 / 2.2 | 0 / 0 / 2.2 |
| `quorumfs cp` out | 0.10, 0.12, 0.12 | 0.16, 0.12, 0.15 | 0 / 2.2 / 0 | 0 / 1.1 / 0.01 |
| `quorumfs clone` | 0.10, 0.09, 0.08 | 0.09, 0.08, 0.09 | 0 / 1.2 / 3.2 | 0 / 0.11 / 4.3 |

| Job, in seconds | `c021cf0` | `e02a5d9` |
| --- | --- | --- |
| Uneven: `cp -r` in | 0.61, 0.78, 0.67 | 0.91, 0.95, 0.90 |
| Uneven: `cp -r` out, strict | 0.45, 0.46, 0.43 | 0.74, 0.90, 0.78 |
| The same again | 0.30, 0.32, 0.33 | 0.64, 0.69, 0.68 |
| Uneven: `cp -r` out, lagging | 0.54, 0.43, 0.53 | 0.59, 0.58, 0.67 |
| The same again | 0.34, 0.30, 0.30 | 0.37, 0.41, 0.38 |
| Uneven: `cp -r` out, writable lagging | 0.43, 0.43, 0.52 | 0.55, 0.54, 0.59 |
| The same again | 0.29, 0.29, 0.30 | 0.37, 0.42, 0.40 |
| Uneven: `quorumfs cp` in | 0.14, 0.14, 0.13 | 0.12, 0.14, 0.14 |
| Uneven: `quorumfs cp` out | 0.07, 0.08, 0.07 | 0.06, 0.09, 0.08 |
| 256 MiB: `cp` in | 2.44, 2.18, 2.41 | 2.25, 2.44, 2.19 |
| 256 MiB: `cp` out, strict | 0.35, 0.34, 0.40 | 0.38, 0.40, 0.33 |
| The same again | 0.42, 0.29, 0.33 | 0.31, 0.32, 0.26 |
| 256 MiB: `cp` out, lagging | 0.60, 0.42, 0.60 | 0.58, 0.52, 0.50 |
| The same again | 0.52, 0.29, 0.34 | 0.31, 0.29, 0.28 |
| 256 MiB: `cp` out, writable lagging | 0.44, 0.41, 0.43 | 0.50, 0.43, 0.45 |
| The same again | 0.38, 0.32, 0.33 | 0.30, 0.36, 0.31 |
| 256 MiB: `quorumfs cp` in | 0.70, 0.63, 0.73 | 0.61, 0.66, 0.76 |
| 256 MiB: `quorumfs cp` out | 0.23, 0.18, 0.20 | 0.18, 0.23, 0.20 |

| Load | `c021cf0` | `e02a5d9` |
| --- | --- | --- |
| Library at 80,000 ops/s: p99 of reads, ms | 33, 35, 30 | 32, 33, 38 |
| The same: p99 of mutations, ms | 30, 28, 26 | 23, 31, 30 |
| The same: slowest operation, ms | 115, 124, 102 | 124, 131, 130 |
| 14 mounts at 20,000 ops/s: completed per second | 19,935, 19,972, 19,978 | **5,505, 7,286, 7,498** |
| The same: p99 of reads, ms | 21, 8, 14 | **15,991, 14,025, 13,763** |
| The same: p99 of mutations, ms | 31, 23, 28 | **15,991, 14,025, 13,763** |
| The same: errors, which include arrivals that never started | 0, 0, 0 | **118,562, 78,053, 73,955** |
| Creates per second | 120,391, 139,262, 134,943 | 110,970, 133,947, 133,688 |

The headline's faults fall into 12 s here instead of 60 s, so both commits miss its p99 of 10 ms.

An earlier attempt, with 1,500 headers and further jobs, gave nothing for the new code: all three runs of `96b4889` exceeded the
timeout of 240 s, where `c021cf0` took 190 to 203 s. MooseFS 3.0.117 (three copies) ran once in it, just before these runs of `c021cf0`:

| Job, in seconds | MooseFS | `c021cf0`, strict |
| --- | --- | --- |
| `cp -r` in | 3.64 | 3.25, 3.07, 2.98 |
| `cp -a` in | 3.65 | 5.68, 4.94, 5.22 |
| `tar x` in | 4.31 | 7.10, 7.20, 6.78 |
| `rsync -a` in | 8.24 | 7.57, 8.31, 7.25 |
| `cp -r` out | 1.78 | 2.58, 2.77, 2.44 |
| The same again | 1.24 | 2.36, 2.12, 2.15 |
| `find` | 0.13 | 0.38, 0.49, 0.41 |
| `ls -lR` | 0.47 | 0.61, 0.66, 0.69 |
| `rm -rf` | 0.66 | 1.32, 1.51, 1.59 |
| 256 MiB in | 0.74 | 2.16, 2.35, 2.09 |
| 256 MiB out | 1.28 | 0.34, 0.53, 0.32 |

## Causes

The first guess was a cost that grows with the number of cached files. But reading 24,000 files took the daemon 1.3 to 1.8 s of CPU
time for each 3,000 from first to last, against 1.1 to 1.4 s before, on a busy machine. That machine also showed equal counts for most jobs. The second guess
was a PID namespace, because `unshare --pid` reproduced the counts. That was wrong too: the machines ran Linux 6.18 and 7.3, and an older kernel
selects the same mode as a namespace. These are upcalls / queries per file, for 100 headers:

| Job | `c021cf0` | New | New, with checks in the kernel |
| --- | --- | --- | --- |
| `cp -r` in | 8.9 / 0.16 | 8.9 / 0.18 | 14.6 / 5.0 |
| `ls -lR`, strict | 5.5 / 1.4 | 10.3 / 1.6 | 17.7 / 8.8 |
| `ls -lR`, lagging | 3.6 / 1.9 | 10.3 / 1.4 | 17.7 / 1.4 |

1. The kernel checks permissions [before Linux 7.3](mount-lookup-errors.md), and for a daemon [in a PID namespace](mount-permissions.md#callers-outside-the-daemons-pid-namespace).
   The kernel then sends a GETATTR for each component of a path, and on a strict mount nearly every one becomes a query. In the
   headline, the busiest mount's event loop goes from 76-88% to 96-99% busy, and its queue grows without end.
2. Lagging mounts [no longer let the kernel keep entries](kernel-cache-owner.md). `cp -r` out of one makes 6.7 lookups per file instead of 2.7.
   In return it makes 2.3 queries instead of 4.7, and 0.1 instead of 4.4 the second time, which matters more on a real network.
3. `ls -l` asks for the ACL of every file, by path. That doubles its lookups on a strict mount, and adds a GETXATTR that needs no query.
4. `cp -a` [removes each directory's default ACL](acls.md), and a clone [takes four commits per file](copy-replacement.md) instead of three commits and a query.
   The clone's time is unchanged.

`quorumfs cp` out was suspected of using more CPU time. It used 0.21 to 0.22 s, against 0.23 to 0.24 s.

## The headline on Linux 7.3

Twelve of its 14 mounts are lagging, so the second cause alone halves the rate. Each row is one run of 12 s, on an otherwise idle machine.

| Build | Offered ops/s | Completed | Replies to the kernel per second, before the faults | Busiest mount's loop |
| --- | --- | --- | --- | --- |
| `c021cf0` | 20,000 | 20,024 | 119,000 | 75% |
| `f6dfc5e` | 20,000 | 10,466 | 119,000 | 95% |
| With the experiment below | 20,000 | 9,830 | 116,000 | 86% |
| The same | 15,000 | 10,810 | 108,000 | 85% |
| The same | 10,000 | 9,965, with a p99 of 99 ms | 96,000 | 70% |

So an operation takes about 10 replies instead of 6. In a profile of that mount, reading the caller's user namespace took 17% of the loop's time, and
a `stat` of other files, probably the scan for working directories, 12% of the process's. Keeping `/proc/TID/ns/user` open with `O_PATH` did not raise the rate, and was dropped.

## Options against the first cause

None is built.

| Option | Verdict |
| --- | --- |
| Answer these GETATTRs from binding leases | Wrong. The request is the same as that of a `stat` of the directory, and such a lease does not cover its times or link count |
| The same, if `/proc` shows a call other than a `stat` | Correctness would rest on `/proc` again, and every path of a `stat` would still pay |
| A lease on all attributes of a directory | Right, and removes the queries for directories that rarely change. The upcalls stay: lagging mounts make no such queries, and `cp -r` out of one still takes 1.5 times as long |
| No checks in the kernel, and `ENOMEM` for a failed lookup of a name above a mount or a working directory | As fast as before, but a denial or an outage then has the wrong errno wherever a process works |
| Let the kernel cache the attributes of directories, behind [the barrier](kernel-cache-owner.md#entries) | The only one that removes the upcalls too. It belongs with cached entries |

## After the kernel cached names again

With [grants](metadata-grants.md), 14 mounts complete 20,000 ops/s again on Linux 6.18, but the slowest operation takes 400 to 440 ms against 63 to 67 for `c021cf0`
([all runs](performance-runs.md)). A log of the subscriptions shows one cause. Each grant holds its inode in the view, so after a change of node the view
cannot move until all watches have been sent again. The busiest mount had 20,000, and each request of 4,096 took 36 to 58 ms. A writer's
subscription also changes between its cache and a master without any fault, as often as every 5 s.

The guess that fewer grants would bound that stall was wrong. One run each, 12,000 ops/s offered, with `default_permissions`:

| Grants | Completed per second | Replies per second | p99 of mutations, ms | Slowest, ms |
| --- | --- | --- | --- | --- |
| The default limit | 11,837 | 59,000 | 188 | 408 |
| At most 2,048 | 11,923 | 127,000 | 270 | 754 |
| None | 9,115 | 185,000 | 2,753 | 3,016 |

Not tried: keeping the old subscription until the new one is complete, and validating a quiet subtree by one watch.

## After the work on [busy mounts](busy-mount.md)

An otherwise idle 32-core machine with Linux 6.18, where strict mounts have `default_permissions`. Three alternating rounds. The build is from just before `dfebff3`, with the older profile.
The vCPUs waited for their host for 6, 120 and 3 s in its runs, and for 51, 178 and 16 s in those of the other two. The ratios are of medians.

| Job | Now | `c021cf0` | MooseFS | Against MooseFS | Target |
| --- | --- | --- | --- | --- | --- |
| `cp -r` of 3,000 headers out, lagging, s | 0.76, 0.86, 0.73 | 5.22, 4.95, 5.56 | 4.33, 3.55, 3.28 | 4.7 | 3 |
| The same again | 0.56, 0.63, 0.53 | 3.71, 3.64, 4.11 | 2.85, 2.49, 2.23 | 4.4 | 2 |
| The first, writable lagging | 0.69, 0.81, 0.63 | 4.97, 5.19, 5.50 | 4.33, 3.55, 3.28 | 5.1 | 1.5 |
| The first, strict | 2.79, 3.29, 2.85 | 5.13, 4.99, 4.99 | 4.33, 3.55, 3.28 | **1.2** | 1.5 |
| `find`, lagging | 0.07, 0.07, 0.07 | 0.75, 0.93, 0.70 | 0.30, 0.25, 0.26 | 3.7 | 1.5 |
| A deep tree, 1,000 ops/s | 110, 98, 112 | 40, 37, 47 | 16, 17, 18 | 6.5 | 6 |
| A build cache, strict, 1,000 ops/s | 10.9, 7.0, 12.2 | 12.4, 10.9, 14.5 | 11.4, 9.4, 15.0 | **0.95** | 2 |
| `cp -r` in, s | 6.15, 6.02, 5.61 | 5.88, 5.53, 6.68 | 8.95, 7.94, 6.62 | **1.3** | 2.5 |
| `cp -a` in | 9.51, 10.65, 8.75 | 10.61, 10.06, 10.88 | 9.71, 7.86, 6.46 | **0.83** | 1.4 |
| `tar x` | 11.54, 12.71, 11.06 | 13.73, 12.98, 14.14 | 10.56, 9.01, 7.68 | **0.78** | 1.4 |
| `rm -rf` | 2.52, 2.50, 2.17 | 2.70, 2.93, 2.64 | 1.33, 1.25, 1.27 | **0.51** | 0.8 |
| `cp` of 512 MiB in | 3.56, 4.44, 3.60 | 4.23, 4.54, 4.76 | 1.41, 1.37, 1.41 | **0.39** | 0.7 |
| Publish, fetch and delete builds, 1,000 ops/s | 14.2, 7.5, 13.5 | 14.8, 10.8, 16.1 | 5.0, 5.8, 7.1 | **2.3** | 2.5 |
| One shared directory, 1,000 ops/s | 4.6, 2.5, 4.6 | 3.3, 3.4, 3.5 | 4.8, 6.0, 7.4 | **0.76** | 1.5 |

The build cache and the builds are 12% and 9% slower than in `c021cf0`. On this kernel a strict mount takes 29 upcalls for each file that `cp -r` reads, against 5.4 on a lagging one, and 18 with 2.1 commits for each
file that it writes. Those upcalls are the likely cause, and were not profiled in these two workloads.

## After the work on [strict mounts](strict-mount-runs.md) and [commits](loaded-commits.md)

The same machine type and method. The build is from just before `186a445`, with the older profile. The vCPUs waited for their host for 9, 101 and 5 s in the rounds with its runs, and for 21, 15 and 97 s in the others.
The two peers on the right ran once each. CephFS did not finish its last three jobs within the run's 400 s.

| Job | Now | `c021cf0` | MooseFS | Ratio | MooseFS, each change synced | CephFS |
| --- | --- | --- | --- | --- | --- | --- |
| `cp -r` out, lagging, s | 0.93, 0.95, 0.98 | 5.25, 5.37, 6.11 | 4.00, 3.75, 3.60 | 3.9 | 6.09 | 12.99 |
| The same again | 0.57, 0.60, 0.76 | 4.09, 3.84, 4.16 | 2.89, 2.42, 2.62 | 4.4 | 2.75 | 9.71 |
| The first, writable lagging | 0.81, 0.72, 0.99 | 5.05, 5.34, 5.73 | | 4.6 | | |
| The first, strict | 2.79, 2.92, 3.19 | 5.29, 5.17, 6.02 | | **1.3** | | |
| `find`, lagging | 0.08, 0.08, 0.08 | 0.72, 0.72, 0.80 | 0.29, 0.31, 0.31 | 3.9 | 0.40 | 5.09 |
| `cp -r` in | 6.24, 6.35, 6.65 | 6.44, 5.83, 7.73 | 9.54, 8.23, 10.10 | **1.5** | 17.04 | 9.70 |
| `cp -a` in | 11.15, 11.29, 12.49 | 11.64, 11.09, 13.84 | 9.27, 8.29, 9.39 | **0.82** | 15.23 | 12.32 |
| `tar x` | 12.93, 13.32, 15.38 | 14.77, 14.87, 17.45 | 10.49, 9.93, 9.99 | **0.75** | 17.91 | 11.44 |
| `rsync -a` in | 15.87, 15.52, 17.61 | 15.63, 15.40, 16.88 | 19.12, 19.68, 18.20 | **1.2** | 27.15 | 16.37 |
| `rm -rf` | 2.83, 2.71, 3.22 | 2.69, 2.96, 3.03 | 1.46, 1.50, 1.42 | **0.52** | 2.39 | 6.24 |
| `cp` of 512 MiB in | 4.21, 4.35, 4.70 | 4.11, 4.44, 4.79 | 1.45, 1.41, 1.49 | **0.33** | 1.65 | 1.73 |
| 256 writes of 1 MiB with `O_DSYNC` | 2.52, 2.51, 2.82 | 2.60, 2.92, 2.90 | 3.54, 3.69, 3.74 | 1.5 | 4.52 | 7.04 |
| 1,000 of 4 KiB | 0.70, 0.71, 0.83 | 0.77, 0.81, 0.83 | 1.50, 1.63, 1.62 | 2.3 | 2.63 | 3.33 |
| A deep tree, 1,000 ops/s | 105, 80, 106 | 40, 42, 42 | 16.8, 16.9, 15.5 | 6.3 | 9.7 | 3.4 |
| A build cache | 12.4, 8.4, 14.3 | 13.5, 13.9, 12.1 | 11.9, 13.4, 9.0 | **1.0** | 2.1 | |
| Publish, fetch and delete builds | 12.8, 9.1, 13.4 | 14.9, 16.2, 14.2 | 5.6, 7.1, 4.8 | **2.3** | 0.9 | |
| One shared directory | 4.9, 4.7, 5.1 | 3.3, 3.5, 3.0 | 6.7, 6.1, 3.4 | **0.81** | 1.3 | |

Bold ratios miss their targets. Five synchronous `dd` writers need 1.70, 1.90 and 1.76 s for 512 MiB each, so one `cp` reaches 40% of that disk. On this kernel, publishing with one thread is about level with `c021cf0`,
and the build cache and the builds are 8% and 14% slower.

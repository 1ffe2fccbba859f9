# What still limits a strict mount

These runs follow the work on [renamed files](renamed-files.md), [upcalls](upcall-cost.md) and [streaming](cache-streaming.md). They used 20 of the 32 vCPUs of one machine with
Linux 7.3, while other work used 4 to 8 more and the same disk. **The host withheld up to 6 vCPUs, once 11, and rates varied twofold with that.** "Kernel checks" is
`-o default_permissions`, which is how a mount works before Linux 7.3. The build is the optimized `346de27`, unless stated.

## Many threads

Thousands of operations per second, in sets of three alternating runs of 3 s. The third sets are of `08a7140`; commits were slow in the last two of them for every build. `f4a1cbb` is the
commit before this work.

| Workload | Now | Now, kernel checks | `f4a1cbb` | `c021cf0` | MooseFS |
| --- | --- | --- | --- | --- | --- |
| Build cache | 6.7, 7.8, 7.9 | 7.3, 6.5, 4.6 | 6.0, 5.9, 4.4 | 7.7, 5.5, 6.3 | 6.6, 7.7, 7.8 |
| | 6.2, 9.8, 8.0 | 4.9, 7.8, 6.3 | 5.3, 6.0, 9.5 | 7.0, 5.9, 9.7 | 7.8, 10.0, 9.5 |
| | 8.9, 9.7, 10.2 | 5.5, 8.0, 9.7 | 5.2, 5.9, 8.9 | 7.3, 6.6, 9.3 | 8.7, 9.6, 7.2 |
| Builds | 5.8, 5.3, 6.2 | 4.3, 4.2, 5.8 | 5.8, 7.3, 7.9 | 5.7, 7.1, 9.1 | 2.4, 2.2, 5.7 |
| | 11.4, 9.3, 11.1 | 8.1, 8.3, 8.6 | 9.6, 11.0, 11.3 | 11.3, 13.2, 12.8 | 5.8, 5.4, 6.9 |
| | 7.3, 6.8, 6.3 | 4.9, 4.1, 4.6 | 6.1, 6.4, 6.0 | 5.5, 5.6, 6.1 | 5.1, 4.6, 5.9 |
| One shared directory | 1.6, 1.7, 1.3 | 1.9, 2.1, 1.0 | 1.7, 1.5, 0.9 | 1.6, 1.6, 1.1 | 4.2, 4.3, 3.2 |
| | 3.6, 2.5, 4.0 | 3.8, 3.3, 4.0 | 3.7, 3.2, 3.7 | 3.6, 3.7, 3.6 | 7.4, 8.6, 8.2 |
| | 1.4, 1.1, 1.1 | 1.5, 1.2, 2.3 | 1.2, 1.6, 4.1 | 1.3, 1.2, 3.8 | 5.7, 4.8, 7.3 |
| A deep tree, lagging | 17, 34, 44 | | 27, 34, 67 | 21, 19, 20 | 7.8, 8.7, 11.7 |

The targets of 2, 2.5, 1.5 and 6 times MooseFS are not shown. The deep tree reached 109 to 164 in other runs, without MooseFS beside it.

**The build cache is bound by the CPU time of all processes together.** At 14,000 ops/s they used 14 cores, so 1 ms for each operation: 0.41 in the masters, 0.35 in the daemons and 0.16 in the
callers. MooseFS takes about 1.2 ms. The profiles are flat, apart from wake-ups. There are 1.9 for each upcall; one costs its sender about 15 µs, and its target waits 30 µs on an idle core and 140 µs on a
busy one. Where the kernel checks permissions, a mount's loop spends 18% on waking callers and reply threads, 13% on reading requests, and 15% on reading `/proc`.

| Experiment, in single runs | ops/s |
| --- | --- |
| Unchanged | 13,955, 13,584 |
| Ten mounts instead of five | 13,333 |
| 32 threads; 512 threads | 8,453; 16,586 |
| No read barrier, which breaks P3, so an upper bound | 16,475 |
| Huge pages in all processes | 13,833 |

Writing all replies on the loop, or none, gained nothing, and neither did keeping the masters' work on their loops. So the first guess, that removing two of a read's three round trips would double the rate, was wrong.

**Builds wait for commits.** An operation takes 1.1 to 1.2 of them, at 4 to 5 ms each under this load, and 70 of the 128 threads wait in CREATE, WRITE and UNLINK. Another 30 wait in LOOKUP.
Where the kernel checks permissions, 32 wait in GETATTR.

**A shared directory waits for its lock.** The 4.25 operations on a file hold it for three commits of 0.94 ms and three queries of 0.3 ms. Without any query, five mounts would reach
7,500 ops/s, which is MooseFS's rate in the same run. The target needs faster commits.

| Not built | Reason |
| --- | --- |
| A short timeout on the attributes of a leased directory, which would remove most GETATTRs | `fstat` of the directory could be stale after a pause of the daemon, and `fchdir` would send no request |
| Reuse of a lookup's answer when the kernel repeats it because the name has another inode, about 0.3 queries for each operation of the build cache | After `ENOTDIR`, the thread's next call sends the same request |
| One read of `/proc` for all GETATTRs of a call | It would save about 7% of a loop, and a call can end without a further request |

## One thread

Seconds for 3,000 headers. The runs alternated only roughly, and the second with kernel checks was slow on all three kinds of mount.

| Job | Now | Kernel checks | `c021cf0` | MooseFS |
| --- | --- | --- | --- | --- |
| `cp -r` out, strict | 1.29, 1.78, 1.71 | 2.12, 4.94, 2.22, 1.99 | 7.35, 5.83, 10.78 | 5.70, 4.49, 4.50 |
| The same, lagging | 0.63, 0.93, 0.71 | 0.76, 1.86, 0.98, 0.89 | 5.78, 6.33, 5.94 | The same |
| The same, writable lagging | 0.55, 2.59, 0.62 | 0.74, 2.07, 0.67, 0.56 | 5.88, 5.52, 6.48 | The same |
| Lagging, again | 0.45, 0.59, 0.75 | 0.51, 2.63, 0.46, 0.47 | 3.50, 3.67, 5.20 | 3.04, 3.37, 3.94 |
| `find`, lagging | 0.05, 0.07, 0.12 | 0.07, 0.07, 0.07, 0.05 | 0.52, 0.44, 0.62 | 0.39, 0.43, 0.62 |

Listing 3,000 files over SMB took 0.32 to 0.38 s on a strict mount, 0.51 to 0.77 s with kernel checks, 0.20 to 0.30 s on a lagging mount, and 0.11 to 0.17 s on ext4, in six runs each.
With kernel checks the target of three times ext4 is missed, because each file takes 12 upcalls instead of 6: three more GETATTRs, and three more GETXATTRs.

One reader of `scripts/benchmark cache_read` got 1,580, 1,442 and 1,906 MB/s, and at `08a7140` 2,578, 2,580 and 2,157. A smaller set of files gave 1,412 to 1,962 just after that. The kernel's copy is most of what remains.

## Other programs

Seconds for the first and the second run on a new tree, which is 1,000 headers unless stated. Ours are one run, and MooseFS has its best of two or three.

| Program | Strict | Kernel checks | Lagging | MooseFS |
| --- | --- | --- | --- | --- |
| `tar c` | 0.23; 0.16 | 0.31; 0.30 | 0.18; 0.08 | 1.84; 0.54 |
| `rsync -a` out | 0.28; 0.22 | 0.43; 0.33 | 0.22; 0.16 | 1.73; 1.29 |
| `grep -r` | 0.15; 0.16 | 0.22; 0.17 | 0.17; 0.09 | 1.69; 0.56 |
| `du` | 0.06; 0.04 | 0.09; 0.07 | 0.03; 0.01 | 0.12; 0.12 |
| `ls -lR` | 0.19; 0.17 | 0.28; 0.32 | 0.04; 0.03 | 0.50; 0.46 |
| Eight `cksum` processes on Python's library | 0.25; 0.15 | 0.34; 0.19 | 0.21; 0.11 | 0.26; 0.16 |
| `sha256sum -c` | 0.22; 0.17 | 0.27; 0.32 | 0.15; 0.11 | 1.55; 0.57 |
| `git status` with a stale index | 0.38; 0.25 | 0.46; 0.45 | 0.23; 0.13 | 2.19; 1.26 |
| `git clone` out | 0.16; 0.18 | 0.15; 0.13 | 0.13; 0.10 | 0.13; 0.11 |
| Python importing nine modules | 0.26; 0.20 | 0.38; 0.26 | 0.26; 0.13 | 0.49; 0.28 |
| Preprocessing `<regex>` | 0.14; 0.14 | 0.16; 0.14 | 0.11; 0.10 | 0.22; 0.13 |
| `make` with nothing to do | 0.10; 0.06 | 0.12; 0.13 | 0.03; 0.01 | 0.56; 0.31 |
| Geometric mean of MooseFS's time over ours | 3.3; 2.4 | 2.5; 1.7 | 5.2; 5.3 | |

## The price

| Price | Result |
| --- | --- |
| A cold random read, alternately with `c021cf0` | 1,674, 746 and 369 µs, against 1,354, 1,179 and 490. It moves 5,780 to 5,957 bytes, against 4,717 |
| p99 of the delay until a change shows | 13.1, 13.2 and 11.3 ms |
| Queries of a third compilation, of 5,000 small reads, of a walk, and of reading a tree | 0, 0, 1 and 4, on both kinds of mount |
| A cache's cores for unrelated creates; for 1,800 sessions; for both | 0.05; 0.95; 1.14. It sent 20,582 updates without the creates, and 20,395 with them |
| A patch; a deletion of a build that 1,800 sessions have leased | 1.06, 1.08; 1.29, 1.29 s. Unrelated changes took at most 22 ms meanwhile, and 36 ms before |

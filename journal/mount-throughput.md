# The headline through mounts

## Problem

`scripts/benchmark headline RATE --mounts 14 --caches 2` saturated near 13,000 ops/s, with half of the
cores idle. The benchmark now reports CPU time and request counts, which showed the cause: the event loop
of the busiest mount used a whole core.

That mount gets 30.7% of the operations. Each made 10.2 upcalls of about 20 µs, so the limit was
1 / (0.307 x 10.2 x 20 µs) = 16,000 ops/s. For 50,000, the loop has 65 µs per operation. Half of its time
was in `writev`, waking the caller and being preempted by it. Reads of `/proc` play no part, as the
benchmark runs as root, and leases had already cut the round trips to 1.8 queries per operation.

## Changes

With `--duration 4 --files 100000 --faults`, on 32 vCPUs that ran nothing else. The first and third rows
alternated. † marks a busy host: the vCPUs waited 13 to 140 s per run for it, against 0.4 to 8 s.

| Build | Offered ops/s | Completed ops/s | Replies per operation | Cores of all daemons |
| --- | --- | --- | --- | --- |
| Before, `323e0ed` | 20,000 | 15,476, 16,403, 13,927 | 10.2 to 10.9 | 5.5 to 5.8 |
| Replies on other threads, `72dd33e` † | 30,000 | 19,163, 16,033, 19,820 | 11.0 to 11.1 | 8.1 to 9.3 |
| Also [cached entries](mount-kernel-caching.md), `2c8b5a2` | 40,000 | 39,858, 39,020, 38,089 | 5.4 to 5.7 | 9.7 to 10.0 |
| Also the smaller steps below, `3003a9b` † | 30,000, 40,000, 50,000 | 23,755, 19,605, 18,744 | 6.9 to 8.4 | 7.5 to 7.9 |

`2c8b5a2` met the latency limits at 20,000 ops/s, with p99 of 6.1 to 6.9 ms for reads and 7.7 to 8.3 ms for
mutations. At 40,000 the p99 was 33 to 152 ms. The last row had the longest wait for the host, 140 s. To
look for a regression, three mounts were saturated alternately on 16 busy cores: a build of the third row
completed 9,023, 11,484 and 13,892 ops/s, and a later one 11,061 to 14,190 in six runs. The last row does
show that overload feeds itself: at a lower rate, fewer entries are cached.

With a million files, both faults and 30 s, on the same busy host, `3003a9b` had no error. It kept up with
20,000 ops/s at a p99 of 215 ms, and completed 27,469 of 30,000.

- **Reply threads.** An iteration of the loop with more than two replies hands them to up to four threads,
  in jobs of about eight. A lone caller still gets its reply from the loop, since a hand-off is a wake-up
  too. These numbers are first guesses.
- **Hash tables** for leases and directories. Cache misses in the B-trees were 9% of the loop's profile, and
  the same lookups are now about 7%. The gain in throughput was not isolated.
- **Gradual eviction.** A lease table that was three quarters full released everything unused for 2 s, 256
  leases per command. It now releases only the least recently used excess, 32 at a time. Not isolated.

## What did not help, or was not built

| Option | Result |
| --- | --- |
| A nice value of -10, `SCHED_BATCH` for the reply threads, a session of its own for each daemon | On a busy machine, the loop's wait for a core stayed the same |
| `FOPEN_NOFLUSH` | Would save 0.4 upcalls per operation, but [breaks fcntl locks](mount-requests.md) |
| READDIRPLUS, or timeouts for file attributes | Useless with zero timeouts, and a lagging mount has no lease on other clients' files |
| Several threads that read `/dev/fuse` | Reading is 12% of the loop, and each request would need another hand-off |
| FUSE over io_uring | The kernel's `enable_uring` is off by default, and libfuse 3.14 lacks it |

## What limits the rate now

Still the busiest loop. At 40,000 ops/s it runs for 80% of the time, which is 65 µs per operation, and
waits for a core for 15%. Its profile is flat: sending to nodes 12%, reading requests 12%, waking reply
threads 10%. Of the 5.4 upcalls, about 3.2 are the operations themselves.

The median read takes 1.7 ms even at 20,000 ops/s. The first guess was that a mount that writes all the time is
always ahead of its read node, so each query waits for the feed, which is polled every 0.5 ms on each hop.

## What makes the p99

At 20,000 ops/s without faults, `4a92072` had a p99 of 14.6 to 17.9 ms in two runs and 33 ms in a third, on a slower host
than above. No one kind of operation stands out: the p99 follows the number of sequential upcalls and round trips, from
10 ms for `chmod` to 18 to 20 ms for a read or a listing. In the first seconds, lookups of directories that have no lease
yet are half of the queries (counted on a later build), and one path may need several in turn.

Each step waits for a core. The busiest loop ran for 70% of the time and was runnable for another 22%, with 1,700
preemptions per second, although 14 of the 32 vCPUs were idle. The likely cause is the guest kernel's option
`sched_vcpu_pack`, which was not varied. The host matters more than any variant below: while it withheld 5 to 7 vCPUs,
the same load completed only 12,600 ops/s.

Wrong guess: the feed is not the main delay. Its wait included, a query spent 0.1 ms on the slave and 0.3 ms on a
warm cache. On a cold cache it spent 1 to 2 ms.

These variants ran once each, for 3 to 5 s, while unchanged runs had a p99 of 16 ms or far more. So they rule out only
a large gain.

| Variant | p99 of reads, ms |
| --- | --- |
| Nice -19 for the loops and reply threads | 16. The callers' wait for a core doubled |
| A time slice of 100 µs for them | 22 |
| `SCHED_RR` for them | 67 |
| No polling in mounts; in nodes neither | 42; 36. The CPU time stayed the same |
| Polling without `sched_yield` | 17 |
| All replies on other threads | 18, and 1.2 more cores |
| TLS of a busy mount on another thread | 18 |
| Batches of 8 upcalls, not 64 | 160 |
| Pinning the busiest loops and the nodes' | No gain in a saturated run |

## Strict mounts

Counts per file, taken on a busy machine. The tree has 1,000 files of `/usr/include`.

| Load | Commits | Queries before | Queries now | Upcalls |
| --- | --- | --- | --- | --- |
| `tar x`, as root | 6.26 | 1.00 | 0.00 | 12.7 |
| `rm -rf` | 1.24 | 0.48 | 0.35 | 3.0 |
| `ls -lR` | 0.14 | 0.87 | 0.88 | 6.1 |
| `git clone` of 200 files | 7.0 | 2.42 | 2.39 | 66 |
| fsload `publish` | 3.1 | 0.03 | 0.04 | 14.1 |
| fsload `create-shared`, 64 threads | 1.0 | 1.04 | 1.11 | 6.1 |

Leases now answer `opendir`, and the `security.capability` that the kernel asks for before each `chown`.
The commits of `tar` are its own calls: create, 2.2 writes, times, owner and mode. At 0.55 ms each, 5,000 files
need 17 s, so 9 s would take acknowledging changes before they are durable. A `chown` to the same owner still
sets the ctime, so it was left a commit. In `create-shared` the kernel holds the directory's lock over the lookup
and the create, so each mount completes one file per query and commit.

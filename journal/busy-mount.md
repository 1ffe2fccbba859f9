# A busy lagging mount

## Problem

With [grants](metadata-grants.md), 14 mounts at 20,000 ops/s of `studio` had a p99 of 178 to 295 ms, where `c021cf0` had 6 to 14. The busiest mount gets 31% of the load.

**Two causes were found, and the first hid the second.** Each change of the subscription's node stalled the mount for 300 to 1,000 ms. Once that was fixed, a quiet machine showed
that the mount's loop was saturated at 5,200 ops/s, against more than 9,200 for `c021cf0`.

**Roofline.** 50,000 ops/s leave that loop 65 µs for each operation. The workload needs 1.9 upcalls for each operation that no cache can remove (OPEN, READ, FLUSH, RELEASE, listings and
mutations), and `c021cf0` took about 10 µs for an upcall.

## Changing the node

A mount holds up to 43,000 grants and 170,000 cached inodes, each with a watch. A node read the tree for each added watch, and the view could not move until all held watches had been added.
A writer changes its node whenever the feed is slow, and any mount after one missed probe.

Single runs of 12 to 15 s at 5,000 ops/s without faults, on 14 cores of a machine with a load average of 40 to 75:

| Step | p99 of reads; of mutations, ms | Slowest, ms |
| --- | --- | --- |
| Before | 229; 311 | 691 |
| The node takes a recent watch's state from its feed, and one request carries all held watches | 75; 103 | 295 |
| Watches are carried over a few at a time, and a list of all changes covers them meanwhile | 30; 44 | 170, at the cold start |

The first step alone was a wrong guess. Its request of 32,768 watches took the client 60 to 80 ms to build and the node 23 to 49 ms to add. That made the node miss its other clients' probes, so they changed nodes too.

| Option | Outcome |
| --- | --- |
| Keep the old subscription until the new one is complete | Not built. It does not help when the old node is dead |
| A second subscription as a standby | Not built. It doubles each node's watches |
| The node lists every written inode until the client has added its watches | Chosen. The list grows with the volume's rate of change, but only for the seconds of a move. It replaced `LostWatches` |

The node now believes a client's fingerprint. Subscribers share one for each inode, so a claim that contradicts it costs a read, and no client can hide a change from another.

## The loop's time

The profile was flat: no function took over 3.3%, and most were hash lookups that missed the CPU's caches. **Turning off fetching ahead, or grants, gained nothing measurable**, but the machine's load then varied
the rate twofold by itself. A trace of every upcall was more useful, since its counts do not depend on the load.

| Waste | Change | Count, before and after |
| --- | --- | --- |
| Each listing granted 33 entries that nobody used, and each later needed an expiry | `ListingPolicy` | Together with the next row, 7.2 writes to `/dev/fuse` for each operation became 4.5 |
| A mount with own changes in flight granted nothing at a first lookup, so a GETATTR and a second LOOKUP followed | The list of all changes also covers new watches | LOOKUPs and GETATTRs of the shared tree: 1.4 for each operation became 0.63 |
| Random readers earned credit for prefetches that they never used | Misses earn a sixteenth while the waste is high | It had stored about 500,000 inodes in 8 s. Not counted again |
| Each plan sorted a directory of 4,400 children | No sort while the order is unknown | 5.5% of the loop became 1.4%, in profiles at different rates |
| Every read waited for the view after any own change, and each write waited for later ones too | Only reads of the changed inode wait | No gain was measurable on the loaded machine |
| A new directory was leased, although each change waits for the view anyway | No such lease on a mount with grants | Commits for each mutation stayed at 1.4, so these leases had cost little. A consumer no longer waits for their recall |
| A rehash of the cache or of the watches took 10 to 12 ms | `ShardedMap` | Not measured alone |
| `/proc` was read for each missed lookup, and for each GETATTR of a directory | Neither, if the mode bits decide or grants hold the directory and its ancestors | They had taken 7.6% of the loop |

The first version skipped `/proc` for any held directory. An `fchdir` into one whose ancestor was no longer held then went unnoticed, and `getcwd` missed that ancestor's rename.
Granted attributes had the same effect, because the `fchdir` then sends no request. They now need [a held path](working-directories.md#directories-with-granted-attributes).

Making every own change invisible to other reads by default broke read-your-writes in the simulator, whose workloads do not wait for the view. So the caller that waits opts in, by passing its txid.

**A restarted call stalled the mount for 56 to 62 ms.** It ends the attributes of every directory, of which a warm mount has 30,000, and their GETATTRs then took up to 600 ms to drain. One restart in a shared
directory every 10 to 30 s was enough to spoil the p99. A daemon with `CAP_SYS_ADMIN` now reads the caller's kernel stack, which tells a walk from the check under the lock, and restarts neither.
Ending only the attributes of the directories that the call looks up was not built: a walk can also begin at a descriptor or end in `..`, which send no request.

**Huge pages were tried and reverted.** With jemalloc's `thp:always`, one run carried 25,000 ops/s with a median of 1.4 ms, where the run before it had a backlog of 540 ms. But the peak memory of a mount that walks
250,000 files and then streams rose from 254 to 320 MiB, which is over its bound, and from 102 to 130 MiB with a `memory_limit` of 64 MiB. A shorter `dirty_decay_ms` recovered only 12 MiB.

## Results

Three alternating runs of 12 s with both faults, 14 mounts and 100,000 files, on an idle machine with Linux 6.18. No operation failed. Times are in ms.

| Rate | Measure | `dfebff3` | `c021cf0` |
| --- | --- | --- | --- |
| 10,000 ops/s | p99 of reads | 4.9, 4.3, 3.5 | 6.8, 4.9, 4.5 |
| | p99 of mutations | 27, 25, 22 | 11, 7, 18 |
| | Slowest operation | 156, 91, 107 | 92, 71, 87 |
| 20,000 ops/s | p99 of reads | 6.0, 5.5, 5.1 | 7.0, 5.8, 5.9 |
| | p99 of mutations | 34, 31, 20 | 11, 10, 11 |
| | Slowest operation | 98, 138, 92 | 61, 58, 54 |

Reads are faster than in `c021cf0`, with a median of 0.5 ms against 1.4 at the higher rate. Mutations are slower, at 3.9 against 2.9. With a million files, the busiest loop saturates at 25,000 to 29,000 ops/s.

## A second round

These followed the [changes to commits](loaded-commits.md), and were measured in the same way: each figure is the median p99 of intervals of 100 ms, in ms, from one run.

| Change | Load | Before, after |
| --- | --- | --- |
| Reads in no known order earn an eighth of the credit for prefetches while the loop is over 40% busy | `farm`, 20,000 ops/s | 4.5, 3.4 |
| | 26,000 | 9.1, 4.7 |
| | 32,000 | 455, 8.2 |
| | `studio` on a million files, 25,000 | 14.1, 10.8 |
| No prefetches at all, instead of that (dropped) | `farm`, 26,000 | 9.1, 6.1 |
| A burst of expiries wakes one thread, and each thread the next | A million files, 20,000 | 7.9, 7.2 |
| The mount's sockets and TLS on a thread (dropped) | The same | 7.9, 7.7 |
| Replies leave before the end of the iteration; six requests are read at a time (both dropped) | The same | 7.9, 8.2; 9.0 |

I had found earlier that fetching ahead costs nothing, on a machine too noisy to tell. With a working set beyond the cache, one hit in nine kept the prefetches going, and each batch evicted what other callers needed.

A node removed all watches of a dropped subscription at once, which stopped its loop for 12 to 37 ms some seconds after each failover. It now removes them in batches, and its index is a `ShardedMap`.
A read node that had lost its upstream also waited 20 ms for that silent node to answer. These were not timed separately.

## Not built

- **Several loops for one mount.** The view, the grants and the owner of the kernel's caches all assume one thread. It is what 50,000 ops/s with this skew needs.
- **An update that arrives with the mutation's reply.** It would save a round trip for each own change, but only for a subscription at a master.
- A directory that is changed through a long path by many threads rarely gets its attributes back, because the proof needs two requests of one thread. That is 6% of the upcalls.

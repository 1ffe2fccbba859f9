# The main job at full size: 0.4.0

**Question.** With [1,800 default mounts](fleet-collapse.md), 0.3.0 collapsed. Do barriers at the read nodes and the reports of a write's progress end
that, and what is the next bottleneck? One machine cannot tell: its 32 cores carry neither 1,800 daemons nor 50,000 operations per second through
mounts, and it emulates the masters' limit on packets with a guessed constant.

**The collapse has ended, and no target for latency is met.** The cluster carries 50,000 ops/s without an error and without a query at the masters.

| Job | Target | `b312074` | Now |
| --- | --- | --- | --- |
| `studio` at 50,000 ops/s: p99 of reads; mutations | 40; 50 ms | 1,196; 475 ms at 5,000 ops/s | 119; 89 ms. In another run 3,277; 4,260 ms |
| `farm` at 50,000 ops/s | 40; 50 ms | Not run | 135; 125 ms |
| Faults at 50,000 ops/s: slowest call on 90% of the machines | 300 ms | 1 to 2 s at 5,000 ops/s, with a mix of mounts | 15 s, and 431 ms at 15,000 ops/s |
| The same: failed calls; violations | 0; 0 | 0; not recorded | 0; 0 |
| All fetch the build: the last | 10 s | 212 of 1,800 within 130 s | 14.5 s, and 90% within 9.9 s |
| 1,260 publish at once: the last | 16 s, no error | 36 s for strict mounts, and ten `EIO` | 29.4 s, no error |
| Commits of an idle mount | 0.4/s | 3.1/s with an open file | 0.33/s, without one |

## Method

[`scripts/benchmark fleet`](../docs/fleet-benchmark.md) ran on 225 virtual machines with tunnelled links: five masters with 8 cores in three sites, 4 slaves and 36 caches
with 2, and 180 clients with 2 cores and 10 default mounts each. The tree has 250,000 files, with sizes divided by 1,000. The builds were optimized with the profile of 0.3.0.
Each figure is one run. Each of the three runs had new machines, and `b312074` was not repeated on them.

| Run | Code | Settings | Round trip; flush, ms | One stream; into one master, MB/s |
| --- | --- | --- | --- | --- |
| 1 | Barriers (`16cd862`), and an early form of the progress reports | `cache_size` of 4 GiB | 4.8; 2.7 | 137; 195 |
| 2 | `f6f3650` with the changes of `733e03d` to `39771f4`: also lease checks, shared barriers and the choice of a fast master | The same, but defaults for the faults | 3.4; 2.0 | 204; 421 |
| 3 | As run 2 | Defaults | Not probed | Not probed |

The masters were the five of eight machines whose hosts took the least CPU time in a probe, and in runs 2 and 3 the slaves were chosen likewise. Under load the hosts
still took up to half of a master's cores, and up to two thirds of a read node's or a client's. The later changes to large writes were not measured here.

Run 3 had its own question. In run 2 the caches' metadata outgrew the 256 MiB that the small `cache_size` allows, which was a mistake of the setup, and a time limit ended that run before the scattered edits.

## Jobs

The build has 1,000 files and an archive of 16 MiB. Each publisher has 100 files and 1 MiB. Times are seconds until half, 90% and all of the mounts had finished. All columns but the second are of run 2.

| Job | Run 1 | Run 2 | Limit | Up to the 90% | Why the last were last |
| --- | --- | --- | --- | --- | --- |
| Mount 1,800 | 1.2, 1.5, 2.0 | 1.5, 2.1, 2.7 | Not counted | Clients compute 35% | The last two lost 43 and 56% of their cores |
| One mount publishes | 21.1 | 10.8 | 4.9: 2,054 durable calls of one idle round trip, 2.4 ms | `cp` computes 5%, and the client's machine 28%. The rest waits for commits | |
| All fetch it | 8.8, 11.0, 14.9 | 7.8, 9.9, 14.5 | 3.0: 45 GB at 14.9 GB/s out of the read nodes | Clients compute 62%. The median read node sends 108 MB/s, and a query waits 18 ms in it. Masters send 3 MB/s | The last three lost 30 to 34% of their cores, and computed for most of the rest |
| One mount deletes it | 6.9 | 4.5 | 2.5: 1,052 calls | `rm` computes 2%. The rest waits for commits | |
| 1,260 publish | 26.6, 29.1, 31.3 | 24.7, 27.3, 29.4 | 11: the masters send 8 copies of 2.4 GB, at up to 350 MB/s each | Clients compute 20%, masters 40 to 46%, and their disks are 21 to 32% busy. Masters send 139 MB/s and the sequencer 209. A mutation waits 51 to 61 ms in its master | All were slow alike. The last three lost 15 to 56% of their cores |
| Another mount fetches each | 3.9, 5.8, 7.2 | 4.0, 5.1, 7.2 | 0.16 | Clients compute 19%. A query waits 67 ms in its read node, which serves cold data | They lost 16 to 46% |
| The 1,260 delete | 5.3, 5.8, 7.4 | 5.7, 6.0, 7.0 | 0.25: 106 calls in sequence | The masters commit 26,500 per second, each in 19 to 32 ms, and get 19,900 pings/s | They lost 39 to 47% |
| One mount writes 128 MiB with `dd` | 3.2 | 4.1 | 0.66 | The client computes 15%, and waits for each 1 MiB in turn | |
| Another reads it, cold | 4.2 | 2.9 | 0.66 | The client computes 26% | |

The report prints other limits for the jobs that wait for commits: 10.9 s for the publish and 5.6 s for the deletion, which the deletion beat. Its probes overstate a commit,
since all clients measure their round trips at once, and an `fdatasync` of a buffered file is slower than a write of the log. For the 1,260 publishers it prints 5.6 s, which counts only one copy.

## Requests

Latencies are the p50 and p99 of the median machine in ms, and in parentheses the p99 that 90% of the machines stay within. The limit is one round trip, about 2.3 ms, for a read that
no lease covers, and about 3 ms for a mutation. *Warm-up* is in seconds, and matters: the mounts need about 40 s to earn their leases.

| Run | Job, offered ops/s | Warm-up | Completed | Reads | Mutations | Commits/s | Queries/s at read nodes; their wait, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | `studio`, 15,000 | 10 | 14,937 | 91, 504 (836) | 32, 260 (582) | 14,100 | 39,700; 30 |
| 1 | `studio`, 15,000 | 45 | 14,862 | 52, 381 (446) | 18, 242 (504) | 11,800 | 22,700; 30 |
| 2 | `studio`, 15,000 | 45 | 15,008 | 6.0, 67 (118) | 10, 55 (137) | 6,800 | 24,100; 0.8 |
| 1 | `studio`, 50,000 | 10 | 32,435; 139,070 never started | 9,437, 14,680 | 9,437, 13,763 | 25,000 | 73,200; 105 |
| 2 | `studio`, 50,000, with full caches and one takeover without a fault | 25 | 42,276 | 46, 3,277 (10,748) | 31, 4,260 (12,321) | 22,100 | 67,200; 57 |
| 3 | `studio`, 50,000 | 45 | 49,855 | 5.4, 119 (369) | 13, 89 (418) | 21,300 | 58,700; 6.5 |
| 2 | `farm`, 50,000, with full caches | 25 | 49,919 | 23, 135 (215) | 11, 125 (184) | 17,000 | 70,300; 11 |
| 1 | `studio`, 15,000, 1% scattered edits | 10 | 12,403 | 1,786, 10,748 | 1,212, 5,571 | 25,400 | 103,800; 74 |
| 3 | The same | 20 | 14,934 | 88, 414 (844) | 21, 193 (332) | 19,100 | 95,000; 8.2 |

An edit took 122 ms in the median of run 3, with a p99 of 271 ms. At 50,000 ops/s in run 3, the machines were used as follows:

| Machines, median | Computing | Stolen; the worst | Event loop, cores | Sent, MB/s | Packets sent/s | Disk busy | Waiting |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Clients | 40% | 2%; 57% | 0.52, for ten mounts | 0.1 | 727 | 0% | Round trip 2.1 ms, 90% within 5.4 |
| Sequencer | 40% | 1% | 0.98, with polling | 23 | 20,800 | 19% | 2.9 ms for a mutation |
| Other masters | 38% | 6%; 14% | 0.91, with polling | 9 | 12,500 | 22% | 5.5 ms |
| Read nodes | 50% | 5%; 53% | 0.54 | 0.9, and one slave 114 | 2,000 | 0% | 6.5 ms for a query |

| Requests at all masters in that run | Per second |
| --- | --- |
| Consensus messages | 30,300 |
| The users' changes | 19,600 |
| Barrier rounds | 4,400 |
| Recall polls | 2,800 |
| Session renewals; lease grants; releases | 730; 570; 400 |
| Feed polls; pings; topology requests | 840; 670; 490 |
| Queries | 0 |

Without the users' changes, keep-alives, barriers and the nodes' own messages, that is 4,900 requests for 35,000 reads, or 0.14 for each. The target is 0.1, and recall polls are over half of them.

In a profile of run 2, the sequencer's machine was 58% idle. Its event loop took 1.07 cores, its network thread 0.6, the execution of commands 0.47, and the tunnel about 1.1.
The first two include polling. The busiest function of the product was `ConcurrentReader::find_record`, with 0.1 cores. So no function limits the sequencer.

## Faults

The slowest call in ms on the median machine, on 90% of them, and on the worst, from 1 s before a fault to 3 s after it. No call failed, and each run had three takeovers.

| Run, ops/s | A site is cut off for 10 s | The sequencer is paused for 1.6 s | Its disk stalls for 3.2 s | Recorded calls; violations |
| --- | --- | --- | --- | --- |
| 1, 15,000 | 1,887, 6,631, 8,702 | 1,116, 2,229, 3,027 | 706, 937, 1,688 | 16,606; 0 |
| 2, 15,000 | 248, 372, 972 | 142, 232, 1,029 | 161, 268, 1,901 | 36,451; 0 |
| 2, 50,000 | 1,367, 1,963, 3,579 | 7,873, 14,887, 21,937 | 8,851, 12,790, 17,417 | 21,947; 0 |

Nine mounts recorded the history. Their clocks were measured against one machine, which left an uncertainty of 4 to 6 ms.

## Bottlenecks, ranked

1. **A stall at 50,000 ops/s grows into a backlog of 15 to 20 s.** The pause came 8 s after the site had returned, while the caches sent 5,000 to 7,000 fills per second, and while two masters had lost 30 and 49% of their cores.
   Afterwards the mounts asked for 6,400 leases per second instead of 500, renewals rose from 800 to 4,500, and a query waited 140 ms instead of 10. So slow replies still cause more work: lease checks fall back to commits, and lost leases
   are requested again. The takeover without a fault in run 2 was followed by the same pattern. The fault alone was not tested at this rate.
2. **Leases do not suit a tree that changes.** 150 scattered edits per second raise the queries for each operation from 1.6 to 6.4, and the lease commits to 11,400 per second. Strict mounts need [claims and windows](claims-and-windows.md) for that, and to lose the 40 s of warm-up.
3. **Every read node applies every change, on the loop that answers queries.** At 50,000 ops/s the feed is 8 MB/s for each node, and a slave with 15 caches sends 114 MB/s. `RangeCache::apply_changes` takes 0.22 cores, which is 38% of a cache's time, mostly for files that it is never asked for.
   Only 7% of the queries need a barrier, and the mean wait of 6.5 ms suggests that these form the p99. That was not measured directly.
4. **Publishing is bound by what the masters send.** In run 1 they sent up to 350 MB/s each for the first 10 s: four copies to masters and four to slaves. For the last 18 s the sequencer sent 150 to 210 MB/s, as its log carries the small files to four followers.
   Slaves that relay to each other would save three of the eight copies.
5. **The fetch is bound by the clients' cores.** Ten copies take about 12 CPU seconds on a machine with two cores, half of it in the daemons. The tail is the hosts' doing.
6. **Read nodes and mounts stay with a slow peer.** In run 1, the caches of a slave that had lost 47% of its cores answered in 39 to 52 ms, and those of two other slaves mostly in 17 to 26. Only the choice of a barrier's master has been fixed.
7. **A query for totals holds a cache's loop for milliseconds**, since it reads the whole journal. Mounts send one before each subtree lease, which took 23% of that loop while they were warming up in run 1.

Run 1 also showed that the two slaves of one rack fed 11 and 3 caches. The rotation now runs within the rack. Its gain was not measured by itself, and neither were those of the other changes between runs 1 and 2.

## Wrong guesses

- That small mutations of the publishers waited behind large ones in the masters. Their rate stayed at 15,000 per second after the large writes had ended.
- That a warm-up of 10 s suffices. It measures mounts that are still earning leases, and actors that are creating their directories.
- That a probe finds undisturbed machines. Masters that lost at most 7% in the probe lost 30 to 50% a few minutes later.

# Overload, slow nodes and publishing on separate machines

These runs continue [runs 1 to 3](fleet-runs.md), with the same machine sizes and jobs. They measure the [rules for overload](stable-overload.md), the [marking of slow nodes](slow-nodes.md),
[shared commands](shared-commands.md) and [windows](claims-and-windows.md).

**No target for time or latency is met, and no gain at full size is established.** With leases no call failed, and both complete histories have no violation. At 50,000 ops/s a fault still grows into a backlog of over 10 s.

Each figure is one run. The builds had no profile-guided optimization, unlike those of runs 1 to 3. The hosts withheld up to two thirds of a master's CPU time (*stolen*), and the same binary
on the same machines needed 28 s and 39 s for the publishers. So a difference below a third shows nothing.

| Job | Target | Runs 2 and 3 | Run 6, leases | Run 7, leases |
| --- | --- | --- | --- | --- |
| `studio` at 50,000 ops/s: p99 of reads; mutations, ms | 40; 50 | 119; 89 | 68; 84 | 119; 199 |
| `farm` at 50,000 ops/s | 40; 50 | 135; 125 | Not run | 117; 126 |
| Faults at 50,000 ops/s: slowest call on 90% of the machines | 300 ms | 15 s | 12.7 s | 12.4 s, and 3,148 operations never started |
| The same at 15,000 ops/s | 300 ms | 372 ms | Not run | 464 ms |
| The same: failed calls; violations | 0; 0 | 0; 0 | 0; not verified | 0; 0 |
| All fetch the build: the last, s | 10 | 14.5 | 20.5 | 19.6 and 17.3 |
| 1,260 publish at once: the last, s | 16 | 29.4 | 21.1 | 38.7 and 28.1 |
| One mount publishes, s | 8 | 10.8 | 9.2 | 15.7 and 9.3 |
| One mount writes a stream, MB/s | 70 | 33 | Not run | 28 |

## Run 4: what limits the publishers, and one commit?

**Question.** In [run 2](fleet-runs.md), 1,260 publishers needed 29 s. The sequencer sent 209 MB/s, and the masters got nearly one ping for each commit. Which of the two is the limit?
And where do the 5 ms of a lone commit go? One machine has neither a link for each master nor a cost for each packet. The masters need their full size, but 16 read nodes and 90 clients suffice.

With a round trip of 1.9 ms and a flush of 0.42 ms, an `unlink` took 4.65 ms. Three hops and the flush account for about 3.65 ms, and the client's CPU for the rest. Nothing in that path was changed.

The old code needed 25.3, 29.4 and 32.5 s for the publishers. The sequencer sent 225 MB/s and the other masters 112, and they got 0.69 pings for each mutation. In run 6 all five sent 187 to 199 MB/s, with 0.13 pings.
The two variants that would have separated the causes were invalid, because their machines joined the coordinator of the previous variant.

## Run 5: windows at full size

**Question.** Do strict mounts with windows meet the targets at 50,000 ops/s, also through the faults, and what limits them next? And for the publishers, what does each of these gain: shared commands, slaves that pass
chunks on to each other, and slaves that yield to the masters' clients? All 225 machines are needed, since the costs of claims and barriers grow with the numbers of read nodes and mounts.

The first form of windows completed 36,000 ops/s with a median of 8.5 s, on masters that lost 3 to 55% of their CPU time. The publishers needed 33.9, 40.7 and 44.8 s.

Slaves that pass chunks on (`35b7bce`, reverted by `6f1ba90`) lowered what a follower sends from 104 to 73 MB/s. The publishers still needed 46.3 s, and the slaves fell 1.4 GB behind instead of 0.7 GB.
The gains of shared commands alone, and of slaves that yield, were not measured.

## Run 6: windows against leases

**Question.** Run 5 was far worse than run 3, but its hosts were busier. On the same machines and with one binary, do windows or leases carry 50,000 ops/s and the faults better?

| At 50,000 ops/s | Windows | Leases |
| --- | --- | --- |
| `studio`: p50, p99 of reads; of mutations, ms | 8.1, 279; 26, 199 | 4.9, 68; 24, 84 |
| The same on less disturbed masters, as are the next rows | 7.9, 236; 17, 55. Five calls failed with `EIO` | Not run |
| Faults: completed ops/s, after a warm-up of 20 s and 45 s | 33,700 | 43,600 |
| Slowest call on 90% of the machines: site; pause; disk, s | 24.8; 29.3; 22.2 | 6.7; 11.2; 12.7 |
| Failed calls | `EIO`, since no node granted a window, and 87 `EPERM` | None |
| One mount publishes, s | 9.5 | 9.2 |
| All fetch it: half, 90%, last, s | 8.9, 10.2, 14.9 | 9.9, 11.8, 20.5 |
| 1,260 publish | Not run | 18.2, 20.2, 21.1 |

So default mounts use windows only with a few read nodes. The later fixes of windows were not measured at full size.

The results of two recording machines were lost, so **neither history of this run is verified**. The checkers reported 502 and 776 violations in the rest, as they would when the lost machines' writes are missing.

## Run 7: the release candidate

**Question.** Run 6 found failed calls with windows, and lost two recorders' histories. With the fixes since then, which of the two should be the default, is the history under faults correct, and how far is each job from its target?
And do mounts with a disk cache fetch only the changed part of a large archive when all 1,800 ask at once?

The default was decided before the run, so only leases ran. The code was `21138ef` with the fixes of windows up to "Keep the watch of an open file", and a temporary switch that selects leases. The round trip was 3.7 to 4.1 ms, and a flush took 2.4 to 2.9 ms.
Times are seconds until half, 90% and all of the mounts had finished. The last two columns describe the second pass.

| Job | First pass | Second pass | Limit | Up to the 90% | Why the last were last |
| --- | --- | --- | --- | --- | --- |
| Mount 1,800 | 1.1, 1.4, 1.8 | 0.9, 1.1, 1.8 | Not counted | Clients compute 40% | They lost 32 to 52% of their cores |
| One mount publishes | 15.7 | 9.3 | 4.9, as in run 2: 2,054 calls of one idle round trip | `cp` computes 5%, and its machine 28%. The rest waits for commits | |
| All fetch it | 9.3, 11.9, 19.6 | 10.0, 12.4, 17.3 | 3.0: 45 GB at 15.2 GB/s | Clients compute 61%. The median read node sends 85 MB/s, and a query waits 27 ms in it | They lost 12 to 41%, and computed for most of the rest |
| One mount deletes it | 6.4 | 5.6 | 2.5: 1,052 calls | `rm` computes 2%. The rest waits for commits | |
| 1,260 publish | 31.0, 35.7, 38.7 | 22.8, 25.9, 28.1 | 9.3: 2.4 GB into each master at 253 MB/s | Clients compute 21%, and masters 40 to 48%. Their disks are 56 to 75% busy, and each sends about 140 MB/s. A mutation waits 81 to 94 ms | They lost 36 to 42%. One master lost 66% |
| Another mount fetches each | 3.2, 4.4, 7.8 | 6.6, 9.6, 11.4 | 0.16: the bytes out of all read nodes | The median client computes 21%, and loses 20% | Two of three lost 34 and 44% |
| The 1,260 delete | 4.0, 5.5, 6.8 | 5.9, 6.7, 8.2 | 0.66: 106 calls in sequence | The median client computes 27% | Two of three lost 46 and 49% |
| One mount writes 64 MiB with `dd` | | 2.4 | 0.35: one stream | The client computes 16%, and waits for each 1 MiB in turn | |
| Another reads it, cold | | 0.79 | 0.35 | The client computes 37% | |
| All read an archive of 128 MiB, with a disk cache | | 24.8, 29.7, 35.7 | 16: 242 GB at 15.2 GB/s | Clients compute 42%. The median read node sends 201 MB/s, and loses 20% | They lost 19 to 57% |
| All read its successor, with 2% changed | | 1.7, 3.3, 6.4 | 0.3: the changed bytes | Clients compute 40%, and receive about 4 MB for each mount | They lost 32 to 52% |

Latencies are the p50 and p99 of the median machine in ms, and in parentheses the p99 that 90% of the machines stay within.

| Job, offered ops/s | Warm-up, s | Completed | Reads | Mutations | Computing: clients; masters; read nodes | The worst master lost |
| --- | --- | --- | --- | --- | --- | --- |
| `studio`, 50,000 | 45 | 49,912 | 7.2, 119 (193) | 19, 199 (336) | 39%; 41 to 47%; 44% | 42% |
| `farm`, 50,000 | 40 | 49,792 | 7.0, 117 (197) | 15, 126 (184) | 38%; 34 to 43%; 40% | 62% |

The slowest call in ms on the median machine, on 90% of them, and on the worst:

| Ops/s, warm-up | A site is cut off for 10 s | The sequencer is paused for 1.6 s | Its disk stalls for 3.2 s | Recorded calls; violations |
| --- | --- | --- | --- | --- |
| 15,000, 45 s | 314, 464, 868 | 152, 257, 580 | 142, 280, 535 | 37,248; 0 |
| 50,000, 10 s after a run of `studio` | 6,341, 10,852, 16,993 | 6,171, 12,415, 20,016 | 6,443, 11,803, 17,302 | 9,229; 0 |

Each takeover followed an injected fault. Masters fell behind the sequencer's log and resynced six times under the load of the copy jobs.
Four sessions expired about 15 s after the mounts had started, and no mount logged a lost session. The cause was not examined.

## What stands in the way

The first three are from the time series of run 6 with leases.

1. **Three masters cannot carry 50,000 ops/s once the leases are lost.** When the site is cut off, mutations rise from 21,000 to 35,000 per second. Lease grants rise from 500 to 7,000, and renewals from 600 to 4,300, because slow lease checks
   fall back to commits. Each master's loop then handles 11,000 mutations per second, and a read node completes 20 barriers per second instead of 100, which keeps the checks slow. So this rule still does more work when replies are slow.
   Pings do not: they fall from 8,500 to 600 per second within 4 s. The workload adds to it, since its share of creates grows during a backlog.
2. **A master that returns needs about 10 s to catch up,** at 1,000 transactions per second against 450 new ones. It takes no mutations meanwhile, so the overload lasts twice as long as the outage.
3. **The feed holds 5 s of this load on a master, and 10 s on a cache.** The seven caches of the site, and one that followed the site's slave on its return, had to revalidate 74,000 ranges each.
   They fetched up to 2,300 ranges per second, and had not finished 30 s later. A larger `feed_size` should avoid that, and was not tried.
4. **Every read node still applies every change on the loop that answers queries.** That loop is about 40% busy at 50,000 ops/s, and a slave sends up to 77 MB/s.
5. **A lone commit needs three hops, and a lone writer waits for each 1 MiB.** See run 4 and [pipelined writes](pipelined-writes.md).
6. **The fetch is bound by the clients' cores,** as in run 2.

## Wrong guesses

- That the masters' sending alone limits the publishers. Relaying slaves saved 30% of it and no time.
- That windows, which need no commits for reads, would pass a fault better than leases. A write waits for its claim, and the queries rose to 140,000 per second.

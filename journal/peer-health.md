# One judge of a peer's health

## Problem

Clients, read nodes and chunk transfers each decided in their own way that a peer had stopped: by probes, by an adaptive
timeout on each poll, and by five seconds without a response. With flapping partitions, calls of unaffected mounts took seconds.

## Design

`protocol/health` has one `HealthMonitor`, `HedgeTimer`, `RetryBudget` and `PeerPolicy`. The method is the client's
([client-failover.md](client-failover.md)), because only a probe tells a stopped node from a slow link or disk.

| Caller | When a node is found silent |
| --- | --- |
| A client's request | Another copy leaves at once |
| A long poll for recalls, view updates or the feed | It fails and goes elsewhere. It causes a probe when it is overdue, or when another node becomes silent |
| A node's read of a chunk | The node is ranked last, and no new read waits for it. A read in progress still waits for its hedge timer |

The masters' failure detector stays apart, because it belongs to a state machine without I/O. The backfill keeps its own
hedge delay, which follows the link's rate ([slow-link-backfill.md](slow-link-backfill.md)).

## In the simulator

`tests/simulation/failover_test.cc` has 20 faults. Eight clients, one on each node, append to a file that all hold open, create files and
read them. The round trip is 2 ms. Each cell is the slowest call of ten seeds, and each row adds to the one above.

| Change | Two masters flap | A read node flaps | Two masters without power; site cut off; three masters cut off from clients; a follower cut off from the sequencer |
| --- | --- | --- | --- |
| None | 2,453 ms | 1,539 ms | 343; 338; 314; 370 ms |
| One monitor. An allowance grows only if the alternatives are late too, and a read node's by 150 ms instead of 400. A failed recall poll moves at once | Under 300 | 656 | Under 300 |
| A read node's first step of allowance does not count as congestion | | 738 | |
| One probe of over 250 ms raises no allowance, a read node allows its source steps of 30 ms, and it avoids a source for 1 s after its silence | | 439 | |
| It also avoids a source that has answered later than its present one | | Under 300 in 30 seeds | |

The parts of a row were not measured separately. Thirteen other faults were under 300 ms from the start.

The cause of the seconds was that each outage looked like an overload. The probe that a healed partition delivered was late,
and quadrupled the node's timeout and its hedge delay.

After all masters lose power, they serve 0.3 to 0.45 s after the election in the seed that was examined, since each
must catch up first. Counted from the election, calls took up to 468 ms. The test counts from the first serving master.

`rack_loss_test.cc` cuts off the sequencer's rack. With 1,800 and 5,000 sessions the slowest call takes 44 and 42 ms, and a session
sends fewer than three frames. The simulator charges no CPU time, so this shows only that the protocol has no such stall.

## On separate machines

Five 8-core masters in three sites, two 4-core caches and five 4-core clients, with a round trip of about 3 ms. Each client runs `studio` at 800 ops/s through a strict mount, and again through a
writable lagging one. In 80 s the sequencer is paused, a site with two masters and a cache is cut off, two masters lose power, a cache is cut off, and a site's disks are limited to
10 operations/s. Each row is one run, in which no operation failed.

| Build | Slowest operation, strict | Lagging |
| --- | --- | --- |
| `c85e458`, without this design | 282 ms | 585 ms |
| With it. Two sequencers were paused in this run | 141 ms | 373 ms |
| `dc6fa61`, which also has the later changes to watches | 142 ms | 312 ms for one read while its cache's disk was stalled, and otherwise 159 ms |

So the stall of 4 s was gone before this design. In the first two rows, lagging mounts stalled for 150 to 350 ms every 5 s without any fault. BBR's probing, the masters' checkpoints and
the cache's saving of its ranges were suspected first. The period was that of a writer's moves between its cache and a master, each of which dropped its watches.
The read of 312 ms was not traced; a cache waits 100 ms for its own disk, and as long for each source.

With 1,800 strict library sessions at 50,000 ops/s, the paused sequencer, the lost site and the power loss cost 348 ms at worst in one run, and 280 ms at `dc6fa61`. Beside 225 MiB/s of streaming, small creates
took at most 109 ms through the first two faults. The streams fell 4.6 s behind, because the remaining masters did not carry that rate.

The same sessions completed 114,600 ops/s in a closed loop. With 260,000 offered for 25 s they completed 110,000, or 96%, and the less busy half had a p99 of 160 ms. That is one run.

## What failed

With the new timing, seed 54 of the random faults showed a stale `sendfile` on a strict mount without `CAP_SYS_ADMIN`. The design waited for the fix of that defect of the mount.

A node has a monitor for each kind of transfer, and each logged every silence of every peer. Only clients log them now.

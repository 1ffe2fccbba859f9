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

## Not measured

None of this has run on separate machines, so the stall of 4 s after the loss of two masters is neither explained nor shown to be gone:
the simulator's slowest call for that fault was 343 ms before the change. Overload was not measured again either. A node that is
overloaded alone now gets less allowance, and a read node's timeout for its source follows probes instead of polls. Both could
add failovers under load ([read-overload.md](read-overload.md)).

With the new timing, seed 54 of the random faults shows a stale `sendfile` on a strict mount without `CAP_SYS_ADMIN`, 8 ms after the last master
has caught up from an outage of 2 s. That resembles the [known defect](../docs/posix.md#known-defects), but the cause was not traced.

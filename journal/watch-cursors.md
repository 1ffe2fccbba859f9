# What a watch cursor is

A change feed must name removed files, resume on any node, and cost nothing while nobody watches. The
options were compared by reasoning; only the last two were built.

| Option | Fault |
| --- | --- |
| Decode the change sets that read nodes follow | A deleted entry is only a name hash, and old values would cost every commit. The feed is bounded memory that a restart empties. |
| Pin recent roots on the serving node | No other node has them, so a failure loses events. |
| Pin a root each second on all nodes | Copies pages and holds space with no watcher. |
| Use the records' txids alone | Works from any txid, but cannot name a removed file. This is `--approximate`. |
| **Each cursor is a hidden snapshot that expires** | Two commits for each batch, and changes within a batch are merged. |

The servers keep nothing else for a watcher, and a cursor survives a restart of all nodes. The watcher
polls the directory's `last_change_txid`, so an unchanged directory costs no diff and one snapshot a
minute. A changed one costs a diff of the whole volume since the last cursor. Many watchers on a busy
volume have not been measured.

Cursors have since become shared [pins](pins.md), and the history below is a part of the pin service.

The first version let each process delete only the cursors that it created. A loop of `watch --once`
every second would then hold 3,600 of the 4,096 snapshots. A resumed watch now adopts the earlier
cursors of its series, and temporary snapshots cannot use the last 256.

## Starting from a txid that has no snapshot

Cursors alone refused the txid that `status` or `du` had printed a moment before. Only the first diff
needs such a txid, so the faults above matter less for it.

| Option | Fault |
| --- | --- |
| Name the paths from the change sets alone | They hold no old values, so the name of a removed file is gone. |
| Add old values to the change sets | Costs every commit a copy, and the feed its capacity. |
| **An earlier root, with the feed's change sets up to the txid as an overlay** | Local to a node, and only as long as the feed. |

The diff code is the same, because page stamps find the changes after any txid and only the base is read
through the overlay. The earlier roots are those of checkpoints, whose pages are copied on write anyway,
so a commit runs no additional code. The cost is a later reuse of those pages. It is bounded by the
bytes that the tree has written since, and a nearly full disk retains nothing, because a checkpoint
there depends on that reuse. Its effect on throughput has not been measured. A node without the history
refuses the query, and the client asks up to two others.

A directory's `last_change_txid` alone does not prove that a path is unchanged: an old directory may have
been renamed to it. So the txids of the entry records along the path count too.

## Expiry and schedules

Both are records in the tree. The sequencer proposes `RunSnapshotAction` when its clock says that
something is due, and apply decides what, from the transaction's time. A duplicate from an old sequencer
is therefore harmless. A snapshot records the schedule that made it, because retention by name pattern
could delete a user's snapshot. Retention is by count, because retention by age would delete every
snapshot after a long outage.

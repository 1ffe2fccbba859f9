# Keeping past states readable

## Problem

Four mechanisms kept old roots: views for listings (256 for 5 s), pins for resyncs (32 for 15 s), the recent
history of `watch --since`, and temporary snapshots. They failed in three ways.

- None of the first three kept file data. Its bytes went 2 s after the chunk was freed.
- A resync pinned only its target. With 24 watchers, the snapshots on its way were deleted before it reached
  them: "root is not pinned". Four such passes discarded all its work.
- Each cursor was a snapshot of its own, so 260 watchers with 16 cursors each passed the limit of 3,840. All of
  them exited, and `diff` failed until their snapshots had expired an hour later.

## One table on each node

`PinService` holds every pin, with one rule for expiry and one row of limits for each purpose. The purposes stay
apart because a shared LRU lets 1,800 listings evict a resync.

| How a reader gets its txid | For | Against |
| --- | --- | --- |
| It asks a node to pin the newest root | Simple | A message per view, a copy of each changed page per pin, and no other node has that root |
| Each node pins a root every few milliseconds | No message | Copies pages with no reader, and txids still fall between the roots |
| **A node rebuilds any recent txid from a checkpoint's root and the feed** | No message, no cost without a reader, and any node can answer | The feed must reach back to a checkpoint |

The old history copied the changes anew for each txid, which was affordable only for a few diffs. Now all
txids after one root share one index of record versions, so each change is copied at most once.

The reclaimer of chunks gets one number, the oldest txid that a reader has pinned or may still pin. That
replaced its grace period. Only pins of readers count: a diff reads no data, and a resynced node fetches the
chunks of its own, newer tree. A new pin must be recent even if an older pin still keeps its chunks.
Otherwise a chain of pins could hold space for ever.

The pages that only a pin keeps are not known without a walk. The service uses an upper bound, the smaller of
the tree's size and the bytes written since. The written bytes alone would end a long resync under load,
because checkpoints write the same hot pages again and again.

## Why pins also have a replicated form

| Reader | What a pin on one node cannot give |
| --- | --- |
| `watch` | A cursor is documented to survive a restart of all nodes, and its process may have exited |
| `cp` of a build | It must outlast its master. Another node can rebuild the txid only for 5 s, and a copy can take hours |

Pinning on every node at once would cover a dead master, but not a rolling restart, and each node would have to
persist its pins and keep chunks that its table no longer lists. Snapshots already do all of that, resyncs
included. So a replicated pin is a counted reference to a hidden snapshot, and `PinService` finds it like any
other. `CreateSnapshot` with a lifetime remains for released logs and for the trial name of `backup receive`.

Sharing alone does not bound the snapshots. These rules were compared by arithmetic, for 2,000 watchers whose
directories change once a minute, so that each cursor lives for 16 minutes:

| Rule | Snapshots |
| --- | --- |
| None shared | 32,000 |
| Share any snapshot since the watcher saw the change | Nearly as many, since that window is one round trip |
| Wait 100 ms, then share | 9,600, and every event is late |
| Answer `retry` until a snapshot is 100 ms old | 9,600, and about eight commands for each pin |
| **Beyond 240 snapshots create one per second, and let the others come back and share it** | 1,200, and at most 3,840 with the default retention |

Below 240 snapshots nobody waits. A watcher without changes takes any snapshot of the last minute.

A shared txid no longer identifies the series that a resumed `watch` continues. It takes over a series only if
exactly one with the same path holds the txid. A wrong guess would release another consumer's cursors, while no
guess only keeps some until they expire.

## Resyncs

A resync's pin includes all snapshots that existed at its root. At the limit a source refuses a new resync and
evicts none. The receiver also stopped discarding work on a count of failures: within a stage it waits for its
sources as long as it has worked, up to the term of their pins, and between stages up to 5 minutes.

## Known costs

- If every source of a stage is away for 15 s, that stage starts again. A restart of the receiver loses all stages.
- A cache forwards each query at a past txid, although its ranges may be valid there.
- Any credential can pin, so it can hold deleted data for as long as it keeps asking, and can fill the 3,840
  snapshots in an hour. Revoking it ends its pins within a minute.
- The time to rebuild a view under peak load has not been measured.

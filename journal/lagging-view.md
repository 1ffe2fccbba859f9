# One view for a lagging client

## Problem

Four mechanisms kept a lagging client fresh: [checks of open files](lagging-open-files.md) on each query,
[summaries](change-summaries.md), lookups kept for 2 ms, and extents kept for 20 ms. None could keep an answer for longer, so a
second walk of an unchanged build cost as many queries as the first. The client also leased directories, which would be
5,400 renewals a second for 1,800 mounts.

There were wrong answers too. The session's watermark followed its heartbeats and not its view. So a mount whose node was
seconds behind could open a file that the masters had already freed, and a later read failed with `ESTALE`.

## Which changes the node sends

None of the rejected options was built.

| Option | Result |
| --- | --- |
| All changed inodes, filtered by the client | The cost follows the volume's rate of change, for each mount |
| The node watches whatever a query has read | It saves a message. But a hedged or cancelled query leaves a watch that the client does not know, and a removal can pass a new query of the same inode |
| The client sends its watches apart from its queries, in batches | Chosen. Queries stay stateless, so any node may answer, and one ordered stream carries all state. It costs the node a second read of each inode's record |

A watch carries a fingerprint of the attributes and not a txid. The first plan was the txid of the inode's record. But a
directory's record is also written whenever its totals settle, so every mount would have lost the root, and all names in it,
at each change anywhere. Fingerprints cannot recur, because each command has a time of its own and each change sets the change time.

A closed file is watched only until its first change. Otherwise one `stat` of a log would subscribe an idle mount to all its appends.

## Intervals

An answer is valid from the last change of the inodes that it read to the txid of the node. A confirmed watch extends that to the
txid of each update, with no work for the inode. An entry may be used while the view lies in its interval. This has three effects:

- A miss in a quiet build needs no move of the view, however far the node has advanced. Without the lower bound, each miss on a
  busy volume would cost a second round trip to check the open files.
- With no file open, the view can jump ahead at once. The entries are then merely unusable until the next update.
- After a failover only the open files are watched again. 45 mounts with 100,000 inodes each would otherwise make the next cache fetch 4.5 million
  records. The other entries keep their names and extents, and one answer with the same attributes makes them usable.

The granularity is the inode. So any change in a directory drops all its cached names. Finer invalidation would need
the changed name hashes in the update; it should help shared directories that keep changing, and was not built.

## Opens that race with an update

An update says nothing of a file that was opened after it was requested, so the view can move only as far as that file is known
to be valid. Two simple rules starve. Waiting for an update with no such file never ends under `cp -r` with many threads. And repeating
an open until its version is the one at the view never ends for a file that changes once per round trip.

So a file is watched from before its open returns, and the open takes whichever version the stream has reached. Once opens
have blocked a move that was needed, further opens wait for one update.

## Own changes

A mutation only raises the txid that later reads must show. It cannot wait for the view, because the write of a mapped page may be what an
invalidation is waiting for. The next read requests one update, which validates the whole path at once.

That update waits for the read node's feed, which lags by up to 80 ms on real machines. Leasing the directories that the client creates
avoids it there. Elsewhere, the node reports how long it waited. Beyond 5 ms the client subscribes and reads at a master, with no read
barrier, for at most 5 s. With a feed that arrives in bursts every 31 ms, at most 3 of 200 lookups after a create took over 5 ms in the simulator.

The price is that writable mounts move load to the masters when their read nodes are slow. The 5 ms is a first guess, and was not tried under load.

## Deleted files

The watermark is now the lower of the view and the last heartbeat. A new session starts with the watermark of its own txid, so the first
open waits for the session and moves the view there. It does not wait if no master can commit, since a read-only mount must work without a quorum.

A view that is stuck must not keep all deleted files for ever. After 15 to 30 s the watermark passes it, and the next open moves the view.

## Checks

The simulator's workload appends to a log, creates a name after the log's size, and stores that size in a third file. A lagging client
reads the three through its cache, its queries and an external cache that is invalidated slowly. Of 16 seeds each:

| Planted bug | Seeds that fail |
| --- | --- |
| An answer is shown before the view includes its last change | 15 |
| A changed inode stays in the cache | 14 |
| The view moves past a file that was opened during the update | 1 |

One run of `find -printf %s` over 61,879 files and directories, through a mount of a slave. The machine was too loaded to measure speed.

| Measure | Result |
| --- | --- |
| Queries of the first pass; of the second | 63,761; 1,879, about one listing for each directory |
| Growth of the daemon's memory | 20 MiB, or 330 bytes for each file. With a `memory_limit` of 32 MiB, 3.6 MiB |
| CPU time of the idle daemon | 0.3 to 1 ms per second, for its heartbeat and its poll |

## Later changes

A node that missed one probe cost its mounts their subscriptions, which did cause a feedback loop. [Watches are now carried over](busy-mount.md), and most need no read.

Strict clients share the cache; see [one-client-cache.md](one-client-cache.md).

## A create that did not wait

Each mutation on a lagging mount returns only after the view has reached it. A create relied on its open for that, and a write-only open does not wait. So
`sendfile` and `getcwd` could then show a state from before the create. It appeared as one failure in 96 runs of a test of working directories. The create now waits too.

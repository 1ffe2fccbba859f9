# Making the chunk store match the chunk table

## Problem

A full copy must know which chunks it lacks and which bytes it may release, after any crash or
resync, without scanning 70 TB. The options below were compared by reasoning, not by measurement.

## Decisions

- **No local index.** An index of present chunks would need its own log and a second sync per write.
  A chunk verifies itself against its reference, so reading it is the test for presence. Two
  watermarks limit what is read after a restart, and losing either costs only time. Backfill, repair
  and scrub are then one function: verify, or else fetch. The backfill watermark was a mistake, since
  *keeping* it while losing the files cost data: [segment-stamps.md](segment-stamps.md) replaced it.
- **A chunk that reads back is synced before it counts.** After a process crash it may be only in
  the kernel's cache.
- **Random segment IDs.** A counter is set back by an old disk, and a transaction per segment puts a
  commit before the first write. With 63 bits, ten million segments collide with probability 5e-6.
- **Backfill waits while pushes arrive**, for at most 1 s. The slowest two masters apply a reference
  before they have written its chunk; fetching at once would double their load.
- **Events are hints.** Garbage is always computed from the table, as the gaps between listed chunks.
  This also releases disk blocks that small neighbouring chunks shared.

## Rejected

- Releasing the tail of the unsealed embedded segment up to the local file size. After a restart the
  tree is at its checkpoint while the file holds newer chunks that the backfill watermark already
  covers, so they would be lost silently. The segment record holds its end offset instead, and
  `ChunkReclamation.KeepsChunksThatAreNewerThanTree` checks the case.
- Finding frees from the deletion ranges of a diff. A range covers a whole leaf, so each free would
  punch every old hole of that leaf again. Frees come from the change sets, and after a restart or
  resync from the txids of the segment records.

## What the fault test found

`ChunkFaults` compares each disk with the chunk table, to the block, after power losses, stalls,
partitions and old or empty disks. It never found a missing chunk, but 9 of 500 seeds leaked space:

| Cause | Fix | Failing seeds after it |
| --- | --- | --- |
| A chunk arrived after its segment was swept, and the node then crashed | A segment is listed in the state file before its first write | 8 of 500 |
| Backfill wrote an already freed chunk into the unsealed embedded segment | That segment is swept after backfill, not only at its seal | 2 of 500 |
| A free was skipped because a stalled disk had not created the file yet | The file is looked for after the checkpoint | 0 of 2,000 |

Of six planted bugs the tests caught five: no sync before the acknowledgement, a quorum of two, no
epoch check, no wait for the checkpoint, no scan after a resync. The sixth, no sync of a copy that
reads back, got its own test.

A damaged tree is reset to txid 0 while the node runs. A sweep that had just seen a sealed segment
would then find no chunks in it and punch live data, so table reads fail while the tree is older than
it has been.

## Least replicated first

Backfill first went in table order, because no node knew what the others hold.

| Source of the number of copies | Verdict |
| --- | --- |
| The acknowledgements, stored in the chunk record | Always a bare majority, since the reference is proposed at that moment |
| The peers' watermarks | Says nothing about a peer that is also behind, which is the case that matters |
| Asking each peer about each chunk | Chosen. It answers from its watermark or its recent pushes, or else reads the header |

A round that fits in memory is grouped by count. A long diff takes one pass over the table for each count that
occurs, with a limit that only rises, so a wrong count can change only the order. A pass skips what earlier ones
finished. `ChunkBackfillOrder` checks both paths; their speed on a large table is not measured.

## Known limits

- Freed chunks in an unsealed segment of a master wait for the seal: up to 256 MiB per master.
- Chunks that are missed during a long round wait for the next one, whatever their number of copies.

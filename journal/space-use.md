# Space and memory under overwriting

## Problem

A chunk stays whole until its last extent goes, and freed chunks in an open segment wait for its seal.
Either could let disk use grow without bound under a steady set of files.

## The soak

`scripts/benchmark soak`, one run on a loaded machine, without compaction: 50 changes per second for 30 minutes through two
mounts, 90% of them overwrites of 512 bytes to 256 KiB at any offset. A snapshot is taken each minute
and two are kept. Every file compared equal when it was deleted. Sizes are in MiB, of the largest
master, whose disk includes a log of 32 MiB.

| Time | Files | Live | Only in snapshots | Disk | Resident memory |
| --- | --- | --- | --- | --- | --- |
| Start | 0 | 0 | 0 | 32 | 25 |
| Minutes 4 to 10 | 62 to 70 | 83 to 94 | 136 to 155 | 304 to 540 | 393 to 420 |
| Minutes 11 to 20 | 64 to 70 | 80 to 91 | 131 to 152 | 321 to 476 | 402 to 419 |
| Minutes 21 to 30 | 62 to 70 | 79 to 94 | 130 to 153 | 320 to 506 | 411 to 434 |
| 15 s after deleting all | 0 | 0 | 0 | 126 | 424 |
| 30 s after | 0 | 0 | 0 | 35 | 424 |

Disk use varies with the open segments of the two writing masters. The slave's memory levelled off at
about 100 MiB, the cache's at 67 MiB and a mount's at 210 MiB. No process returned memory within 90 s
of the deletion.

## The worst case, and compaction

Random overwrites cost about 1.3 times the file size. But one surviving byte kept a whole chunk, which
counted against the capacity until the file was written anew. The last column is from `statfs`, 5 s later.

| Pattern | File size | Bytes in use without compaction | With it |
| --- | --- | --- | --- |
| Write 1 MiB, truncate to 4 KiB | 4,096 | 1,048,980 | 4,096 |
| 32 writes of 1 MiB, each 4 KiB further, then truncate | 131,072 | 33,559,424 | 131,072 |
| The same, each 1 byte further | 32 | 33,559,424 | Under 4,096 |

The options were compared by reasoning; only the last was built.

| Option | Verdict |
| --- | --- |
| The client copies the remainder when it truncates | Cannot cover clones or a client that dies, and delays the call |
| Punch the unused 64 KiB blocks of a chunk | Still 64 KiB for one byte, and scrub, backfill and caches would need partial chunks |
| Scan all extents periodically | Hours for 250 million files |
| Queue the file and rewrite its extents | Each clone gets its own copy, and the old chunk stays until the last has one |
| Index the extents of each chunk, and move them all at once | Chosen |

- Only an extent that covers part of a chunk has an index record, so files that are written once add none.
  A chunk with a whole extent is never sparse, so the index is complete whenever it is needed.
- The chunk record sums the sizes of its extents. With 2 KiB added for each, a chunk is queued when the sum
  is at most half its stored size. A copy is thus at most half its source, so all copies of a chunk together
  write less than the chunk did, and one command moves at most 256 extents.
- `CompactChunk` names the copied ranges and no file. Apply moves whatever extents exist then, so a write,
  clone or deletion in between needs no check. Only a clone from a snapshot can use a range that was not copied,
  and that rejects the command.
- **Waiting for snapshots bounds nothing.** The first plan never copied a chunk that a snapshot holds. But with
  a schedule each new snapshot holds the chunk again. A chunk that is at most an eighth used is therefore copied
  anyway, which adds up to an eighth until the older snapshots expire, and is refused on a full volume.
- `diff` compared extent records to tell whether a renamed file was modified. It now compares a counter in the
  inode. An incremental backup still resends the compacted extents of a file that also changed in another way.

## Releasing many small holes

After every second of 64 interleaved files was deleted, a master held 4.5 GiB for 0.9 GiB, because it punched 500 holes per second, one at a time. A scrub then
punched every old hole again before any new one. On ext4 with `discard`, a hole of 4 KiB took 0.58 to 0.78 ms whatever the order or the page cache, four files
at once took 0.69 ms for four holes, and an existing hole took 8 µs. So the cost is the device's latency.

| Option | Verdict |
| --- | --- |
| Release 16 segments at once | Chosen |
| A scrub's scan in a task of its own, and `SEEK_DATA` before each punch | Chosen. Old holes delay nothing, and change nothing on disk |
| Move the surviving chunks to a new segment | Needs an index from every chunk to its extents, which files that are written once do not have |
| Rewrite a sealed segment locally, with a map of its ranges | Built later, as follows |

## Compacting packed segments

A hole cannot free a block that a dead chunk shares with a live one, which costs up to 8 KiB for each survivor. Each node now copies the live ranges of a
sealed segment into a new file, with a map. Chunk IDs stay, so no transaction, snapshot, cache or backup is involved.

| Choice | Reason |
| --- | --- |
| A new file and a rename, not a dense copy at the end of the old file | A backup that was cut short would keep both stamps and lack the data |
| Unlisted bytes keep their offsets in a sparse area | A repair can write any chunk, also into a foreign file or one whose map is lost |
| Holes are punched first, in the new file too | They need no free space, and the allocated size then tells whether a copy is worthwhile |
| The old file is renamed before it is removed | A power loss can undo a removal, and the old file would then hide later repairs |

64 files were written concurrently through a mount, 200 MiB in all, to five masters on tmpfs. The table has one master's MiB, 45 s after each deletion, in one run each.
With compaction they were final after 25 s.

| Size of a write | 100 MiB live: before, now | 25 MiB live: before, now |
| --- | --- | --- |
| 8 KiB | 126, 107 | 36, 26 |
| 4 KiB | 152, 103 | 47, 26 |

The list of candidates is in memory. After a restart or a full disk, a segment waits for its next freed chunk or a scrub. The effect of the copies on the latency of commits was not measured.

At first an unreadable map silently counted as empty. The final stamp then claimed chunks that no read could find, and a second compaction replaced them
with zeros. A second compaction also used the cached map on a file that had been restored from a backup. A lost map is now a loss like a truncation, and a compaction
reads the map anew. Overwriting the lost map would be simpler, but after a transient fault that could destroy the last copy.

## A bug that the tests of compaction found

The model test wrote at most 4 KiB at a time, too little to make a chunk sparse. With writes of up to 128 KiB,
several of its 12 seeds failed, for a reason older than compaction. A write over more than 64 extents deferred their
removal and then added its own extent across the hidden records. Until the follow-up work ran, a read could
stop at a hidden record and return zeros, and a second write left overlapping extents for good. Two attempts to
provoke it through a mount failed, probably because the follow-up ran before the next request.

A write now removes up to 1,024 extents at once. Beyond that its pending punch leads readers to the new extent,
and changes of that range get `retry` until the records are gone. With the limit lowered to 64 to exercise that
path, 400 seeds passed.

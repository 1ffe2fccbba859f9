# A bad sector in a new segment stopped a cache

- **Found by** the simulator, in one of 2,004 new seeds (901790 at `cadb0b3`).
- **Symptom.** A cache wrote nothing to its disk for two minutes, and then exited.
- **Cause.** A regression from [the fix of zeroed blocks](read-errors-zero-shared-block.md), which overwrites an unreadable block only while a stamp or
  a neighbor is readable. A cache's files have no stamps, and the first block of a new one has no neighbor with data.
- **Fix.** A cache needs no such proof, because it can fetch the block's chunks again. Seeds 900000 to 901999 then passed.
- **Cost.** None.
- **Test.** `ChunkStoreTest.CacheOverwritesTheOnlyBlockOfASegmentIfItIsUnreadable`.

# A torn copy of a segment of 0.1.0 passed for complete (K2)

- **Found by** a review of the journal and the docs.
- **Symptom.** `status` said Healthy while a restored master lacked a chunk of the packed segment that was open at the upgrade.
- **Cause.** Such a file has [no room for the first stamp](../segment-stamps.md#files-of-the-first-release), and a copy reads the second one last.
- **Fix.** A stamp of such a file is marked provisional once the file has been written to. A start disregards it, and any stamp of such a file that is not
  final, and reads the chunks instead. Files that never change are still read only once.
- **Cost.** Each start reads the segments that were open at the upgrade or have been repaired, of 64 or 256 MiB each, until they are freed or compacted.
  The stamp has a fourth field, which is omitted while false. The fix also caused [an outage](damaged-legacy-chunk.md).
- **Not covered.** A copy that 0.2.0 tore and gave a final stamp, and one that spans a crash between a repair and the file's very first stamp.
- **Tests.** `test_torn_legacy_segment.py`, and `ChunkInventoryTest.CopyOfALegacySegmentThatARepairHasTornIsIncomplete`.

# A damaged chunk of 0.1.0 stops a majority at the second restart (legacy_chunk_second_restart)

- **Found by:** an independent tester (a model), in the area "recent fixes".
- **Symptom:** The outage of [a damaged legacy chunk](damaged-legacy-chunk.md) returned when the master restarted again. Release 0.2.0 passes.
- **Cause:** The first start recorded the chunk as unavailable, which lowered the stamp below it. The next start took it for a chunk that was never written.
- **Fix:** A chunk that a start has classified as damaged does not lower the stamp. That stamp stays provisional, so each start reads the chunk again,
  and still detects [a torn copy](torn-legacy-segment.md).
- **Cost:** None.
- **Not covered:** Damage that a read finds while the node runs lowers the stamp, as in any segment.
- **Tests:** `regressions/core/test_legacy_chunk_second_restart.py`, and `ChunkInventoryTest.DamageInAProvisionalSegmentBlocksNoStartButAnUnwrittenBlockDoes`.

# A chunk was lost when each copy had another damaged block (1.30)

Found by an independent tester (a model) of disks.

- **Symptom:** reads and scrubs failed, although each block had two intact copies.
- **Cause:** nodes exchanged only whole, verified chunks.
- **Fix:** a node without a good copy sends what it has in the answer to `InspectChunksRequest`. The fetcher takes the header and each block from any
  copy in which its checksum holds. Repairs and reads both use that.
- **Cost:** none without damage.
- **Tests:** `test_distinct_damaged_blocks.py`, and `ChunkDamage.CopiesWithDistinctDamageAreMerged`.

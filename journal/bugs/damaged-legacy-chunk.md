# A damaged chunk in a segment of 0.1.0 stops a bare majority

- **Found by** an independent tester (a model), who checked [the fix of K2](torn-legacy-segment.md).
- **Symptom.** One master of three is down, one chunk is damaged on both others, and one of those restarts. The cluster then refuses writes.
- **Cause.** A regression from that fix. A master must hold every chunk of a provisional segment before it serves, and no chunk can be declared lost
  while a master is down.
- **Fix.** A torn copy has zeros where it read a chunk before its write. If a chunk under a provisional stamp is unreadable, or has other bytes in each of
  its blocks, it is damaged instead, and the master serves as it would with a trusted stamp. It still fetches the chunk, and until then counts as no
  copy for `status`, a peer's proof or a membership change.
- **Cost.** One more read of each such chunk. A copy that was torn during a repair counts as damaged, since it holds the damaged bytes.
- **Not covered.** A damaged chunk with a block of zeros. That file can equal a torn copy byte for byte, so the master still waits.
- **Tests.** `test_damaged_legacy_chunk_stops_cluster.py`, and `ChunkInventoryTest.DamageInAProvisionalSegmentBlocksNoStartButAnUnwrittenBlockDoes`.

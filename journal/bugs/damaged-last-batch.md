# Damage to the last log batch loses it silently after a reboot (damaged_last_batch)

- **Found by:** an independent tester (a model), area `core`.
- **Symptom:** With a flipped bit in every copy of the last batch, and a reboot without a clean stop, its acknowledged changes are gone and
  `status` says Healthy. The README said that the volume stops.
- **Cause:** Only a later write or the runtime counter proves that a batch was complete. Without both, it equals a torn write, which recovery must drop.
- **Fix:** Each write of a batch ends with a parity block, from which recovery restores any one block of the newest batch. It needs no verdict on
  whether that batch was torn or damaged, since completing a torn write is safe too. The next batch overwrites the parity, so the ring holds as much
  as before, and older logs read unchanged.
- **Cost:** 4 KiB more in each write of the log, which doubles the smallest, and one more copy of the batch in memory. The number of writes and flushes
  is the same. [Three alternating runs](../cost-of-the-fixes.md#third-measurement), which include other fixes, show no cost beyond their noise: the p50 of
  mutations is 1.41 to 1.58 instead of 1.49 to 1.70 ms through the client library at 100,000 ops/s, and 2.85 to 3.36 instead of 2.37 to 3.87 ms through
  mounts at 6,000 ops/s. Only one virtual disk was measured.
- **Open:** Damage to two blocks of that write, of which one may be a parity block that a torn later write has overwritten. A batch that fills the ring
  exactly has no parity. No format covers all damage: if it restores the earlier bytes of every block written, the disk equals one that lost power
  before the write.
- **Tests:** `LogStoreTest.AnyOneBlockOfTheLastBatchIsRepairedAfterAReboot`, and `regressions/core/test_damaged_last_batch.py`, whose case
  `damaged_parity` is expected to fail.

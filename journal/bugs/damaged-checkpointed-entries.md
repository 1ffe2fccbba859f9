# A flipped bit in a checkpointed log entry made a master stale (3.5)

- **Found by:** an independent tester (a model), area `disks`.
- **Symptom:** One bit on each of two masters of three ended the cluster, although every tree held every entry.
- **Cause:** Replay stopped at the first damaged batch, and did not know the checkpoint.
- **Fix:** Replay continues at the next intact batch if that starts at or below the checkpoint. The superblock now holds the last
  txid, which does the same for the last batch, and a clean stop writes one.
- **Cost:** One more read at start and one write at stop. Damage to an entry after the checkpoint still makes the master stale
  (`test_unrecoverable_states.py`).
- **Test:** `regressions/core/test_damaged_checkpointed_entries.py`, and the `Skips...` cases of `LogStoreTest`.

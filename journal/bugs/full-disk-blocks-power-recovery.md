# After a power cut, one full disk kept the cluster down (3.24)

- **Found by:** an independent tester (a model), area `disks`.
- **Symptom:** All five masters ran, none served, and `status` named neither the disk nor a remedy.
- **Cause:** Five rebooted masters need five acknowledgements, and the one that is behind gives none before its checkpoint.
- **Fix:** Partial. `status` names a full or stalled disk in every state, and suggests `node trust-disk` after 10 s. Counting the
  term of a master that stores nothing was rejected: it could afterwards complete an election with a vote that a restored disk has
  forgotten.
- **Cost:** The cluster still waits for the operator to free that disk or to trust the others (`test_unrecoverable_states.py`).
- **Test:** `regressions/core/test_full_disk_blocks_power_recovery.py`.

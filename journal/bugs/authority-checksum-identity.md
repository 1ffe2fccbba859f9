# The checksum of `ca.pem` was the cluster's identity (1.4)

- **Found by:** an independent tester (a model), area `operator` and `suspects`.
- **Symptom:** After the documented edit of that file, `sync --delete` deleted its source, a mount's new daemon refused its
  cluster, and a restarted master counted as rebooted. Reverting the edit made intact masters stale, and hid a restored disk.
- **Cause:** The checksum named the runtime counter, and identified the cluster of a mount.
- **Fix:** The counter is named by the node alone, and takes over the last one with an old name. Mounts are identified by the
  volume ID: they answer `quorumfs.volume_id`, and bind each new daemon to it.
- **Cost:** Mounts of release 0.2.0, and volumes of 0.1.0 that were never finalized, still rely on the checksum. Two clusters on
  one machine need different runtime directories.
- **Test:** `regressions/core/test_reverted_authority_file.py`, `regressions/operator/test_new_authority_breaks_*.py` and
  `MappedCounterTest`.

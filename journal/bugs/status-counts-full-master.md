# `status` counted a master with a full disk as a spare (status_counts_full_master)

- **Found by:** an independent tester (a model), area `core`.
- **Symptom:** `status` said that the cluster could lose one more master. After that loss, writes failed.
- **Cause:** Only pending disk operations marked a master as unreliable, and one that retries after `ENOSPC` has none.
- **Fix:** Each node reports the level below which it refuses new file data, and a master below it does not count.
- **Cost:** One more metric, `disk_min_available_bytes`. A master of release 0.2.0 still counts.
- **Test:** `regressions/core/test_status_counts_full_master.py`.

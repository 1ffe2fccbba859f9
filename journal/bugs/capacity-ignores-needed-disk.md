# The capacity ignored a disk that every majority needs (3.22)

- **Found by:** an independent tester (a model), area `disks`.
- **Symptom:** With two or four masters, or with one of three down, writes ended in `EIO` instead of `ENOSPC`, and deletions
  failed.
- **Cause:** The limits were padded with the current capacity, for absent masters and for one that did not exist.
- **Fix:** The capacity follows the masters that answer. Absent ones count only for 30 s, and only against limits that would make
  the volume full at once.
- **Cost:** The capacity falls while a master with a larger disk is down. During those 30 s, a write that needs an already full
  disk still times out (`test_unrecoverable_states.py`).
- **Test:** `regressions/core/test_capacity_ignores_needed_disk.py`, and
  `EmbeddedSpaceTest.FullDiskMakesTheVolumeFullOnceAMajorityNeedsIt`.

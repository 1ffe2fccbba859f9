# A copy silently changed a modification time (copy_clamps_times)

- **Found by:** an independent tester (a model), in the area "tools".
- **Symptom:** 1601 became 1677 in the cluster, and 2100 became 2038 on an old ext4, with exit status 0.
- **Cause:** The listing clamped the time, and nothing read it back from a local copy.
- **Fix:** Both cases count as lost metadata, which is reported and fails the command.
- **Cost:** None.
- **Test:** `tests/system/regressions/tools/test_copy_clamps_times.py`.

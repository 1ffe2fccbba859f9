# An atomic sync failed on a local tree deeper than PATH_MAX (atomic_fails_below_path_max)

- **Found by:** an independent tester (a model), in the area "tools".
- **Symptom:** `sync --atomic` failed with "File name too long" if the local destination had such a path, even if
  `--delete` covered it.
- **Cause:** `OldTree` reaches each local file by its whole path.
- **Fix:** The local calls that it makes open a long path in pieces, and continue from the descriptor through
  `/proc/self/fd`.
- **Cost:** None for shorter paths.
- **Test:** `tests/system/test_sync_concurrent_writes.py`: `test_old_tree_may_be_deeper_than_path_max`.

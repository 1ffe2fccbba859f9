# A rename of a path onto itself made a live directory list as empty (self_rename_hides_directory)

- **Found by:** an independent tester (a model), in the area "history", saw a live directory list as empty once, under faults. This bug reproduces that
  symptom with no fault. The record lacks the calls, so it does not prove that the cause was the same.
- **Symptom:** `rename(path, path)` overlapped another host's move of a second directory to `path`. On that mount, the second directory then listed as empty
  and its files gave `ENOENT`, for as long as the kernel kept its inode.
- **Cause:** The kernel's two lookups found different directories, so it sent the rename. The [precondition](rmdir-hides-directory.md) on the target
  held, and the masters reported success for two names of one inode. The kernel set `S_DEAD` on the target.
- **Fix:** If the masters find the same directory under both names, the mount answers `ESTALE`, and the kernel repeats the call. Nothing has changed by then.
- **Cost:** Such a call fails with `ESTALE` if its repetition loses the race too. That includes `RENAME_EXCHANGE`.
- **Test:** `tests/system/regressions/mount/test_self_rename_hides_directory.py`.

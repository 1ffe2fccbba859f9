# `getcwd` stays wrong after a `chdir` during moves of nested directories (chdir_during_moves)

- **Found by:** an independent tester (a model), in the area "history", with no fault. 0.2.0 has it too.
- **Symptom:** Processes call `chdir` while two hosts rename or exchange directories across levels. After all calls have returned, `getcwd` keeps failing with
  `ENOENT`, or returns a path that names another directory or none. It does not happen if `chdir` runs only between the moves.
- **Cause:** Not traced.
- **Fix:** None was built.
- **Open:** call `chdir` again with an absolute path.
- **Test:** `tests/system/regressions/mount/test_chdir_during_moves.py`, a known bug that depends on a race.

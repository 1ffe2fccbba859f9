# `getcwd` stays wrong after a `chdir` during moves of nested directories (chdir_during_moves)

- **Found by:** an independent tester (a model), in the area "history", with no fault. 0.2.0 has it too.
- **Symptom:** Processes call `chdir` while two hosts rename or exchange directories across levels. After all calls have returned, `getcwd` keeps failing with
  `ENOENT`, or returns a path that names another directory or none. It does not happen if `chdir` runs only between the moves.
- **Cause:** In three traced failures of the `rename` case, the directory had several kernel inodes. The affected processes held one, and lookups and walks
  had gone over to a later alias. Only one inode can have the directory's name, so the other's entry stays unhashed or under an old parent.
  `choose_directory_alias` gives a `chdir` an alias if the kernel may be unable to move the entry, and records it in the `EntryTable` even if the directory is
  a working directory already. `assign_node` replaces a recorded alias in the same way. The `exchange` case was not traced.
- **Fix:** None was built. No walk can repair it, because both inodes can be working directories. A followed directory must keep one kernel inode, so such a
  `chdir` would have to wait for the move. Its lookup can hold a lock that the move needs, and without the alias it can fail with `ESTALE`.
- **Open:** call `chdir` again with an absolute path.
- **Test:** `tests/system/regressions/mount/test_chdir_during_moves.py`, a known bug that depends on a race.

# `mkdir` of an existing directory fails with `ESTALE` (mkdir_fails_with_estale)

- **Found by:** an independent tester (a model), in the area "history", with no fault.
- **Symptom:** While two hosts exchange directories, about 1 in 1,000 `mkdir` calls on them fails with `ESTALE` instead of `EEXIST`. In 0.2.0 it was about
  100 times as frequent. A `rename` onto such a directory can fail in the same way.
- **Cause:** Not traced. The kernel cannot move a directory's entry during a local rename, and repeats a call only once. The repetition needs an alias, which
  `choose_directory_alias` gives only if `DirectoryTable` knows of a move. From reading, the table can differ from the kernel after a rename of an alias, or if
  the kernel applies two lookups in the opposite order.
- **Fix:** None was built.
- **Open:** repeat the call.
- **Test:** `tests/system/regressions/mount/test_mkdir_fails_with_estale.py`, a known bug that depends on a race.

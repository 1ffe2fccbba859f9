# The removal marker of a killed sync outlived successful ones (removal_marker_outlives_sync)

- **Found by:** an independent tester (a model), who reviewed [the marker](fetch-during-sync-deletion.md).
- **Symptom:** After a killed `sync --delete --exclude`, later runs exited with 0, but every fetch of the tree failed.
- **Cause:** A run cleared the xattr only on its own top directory, which may be an ancestor of the marked one. `--atomic` copied the xattr.
- **Fix:** Each directory that a deletion leaves for its excluded files loses the xattr, also with `--atomic`.
  A run that excludes the directory or omits `--delete` does not complete the deletion, so the xattr stays.
- **Cost:** One more request for each such directory that has xattrs.
- **Test:** `test_deletion_clears_the_marker_of_a_killed_run` in `tests/system/test_sync_concurrent_writes.py`.

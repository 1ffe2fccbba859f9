# Unmounting a lagging mount freed memory twice (3.38)

- **Found by** an independent tester (a model), area `stress`.
- **Symptom.** With deep open directories and paused nodes, AddressSanitizer reported a double free at unmount, and the daemon exited with status 1.
- **Cause.** `WorkingDirectories` is destroyed before `MetadataGrants`. The tasks of the latter were still inside `add_directory`, whose cleanup
  erased from a destroyed set.
- **Fix.** `~WorkingDirectories` cancels those tasks, and removes itself as the follower.
- **Cost.** None.
- **Test.** `regressions/mount/test_unmount_double_free.py`, which fails only on the `asan` build.

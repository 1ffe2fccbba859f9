# A fetch got a partial build while a sync deleted it (fetch_during_sync_deletion)

- **Found by:** an independent tester (a model), in the area "operator".
- **Symptom:** A fetch that began while `sync --delete` removed its source exited with 0 and lacked files.
- **Cause:** Only `rm` set the xattr `user.quorumfs.unfinished_removal`, which a copy refuses.
- **Fix:** `sync` sets it on an extra directory in the cluster before the first removal there, also through a mount. If the directory stays, as with
  excluded files, it removes the xattr, including that of a killed run.
- **Cost:** One more commit for each top directory that it deletes. [Measured](../cost-of-the-fixes.md#third-measurement): about 1 ms each, so deleting
  many small directories takes 2 to 3 times as long. A copy of a tree that contains such a directory fails during the deletion,
  and after a kill until the `sync` is repeated.
- **Test:** `tests/system/regressions/tools/test_fetch_during_sync_deletion.py`, and
  `test_killed_deletion_blocks_copies_until_it_is_repeated` in `tests/system/test_sync_concurrent_writes.py`.

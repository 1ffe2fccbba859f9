# An atomic sync published a staged tree that had lost files (atomic_publishes_damaged_staged_tree)

- **Found by:** an independent tester (a model), in the area "tools".
- **Symptom:** Another program removed a file from `.quorumfs-staging-*` during the run. The published tree lacked it, or had its
  old version, and the exit status was 0.
- **Cause:** Nothing compared the staged tree with what the run had copied.
- **Fix:** `StagedEntries` records each name of the source, and the staged tree is listed before the rename. A rename cannot depend
  on a whole subtree, so the tree is listed again afterwards. If a directory that has not changed since the rename lacks a name,
  the command fails and leaves the old tree for the next run.
- **Limit:** A removal during the first listing goes unreported if its directory changes again before the second one, or within the
  timestamp granularity of a local filesystem before the rename. It cannot be told from a removal in the published tree.
- **Cost:** Two more listings of the new tree, and up to 20 bytes of memory for each file of the source.
- **Test:** `tests/system/test_sync_concurrent_writes.py`: `test_staged_tree_that_lacks_a_source_file_is_not_published`,
  `test_removal_just_before_the_exchange_is_reported` and `test_file_that_is_removed_from_the_staged_tree_stays`.

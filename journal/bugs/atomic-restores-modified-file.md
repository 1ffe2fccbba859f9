# An atomic sync restored the name of a file that was written and then renamed (atomic_restores_modified_file)

- **Found by:** an independent tester (a model), in the area "tools".
- **Symptom:** After a log rotation during `sync --atomic`, the old and the new name were links of one file. A file that
  was written and then deleted came back.
- **Cause:** The run recognized its own link by the size and modification time, so it took a write before the exchange
  for one through the new tree.
- **Fix:** It recognizes the link by path and inode, and tells the two kinds of write apart by the time of the exchange.
  See [the rules](staging-cleanup-deletes-published-files.md).
- **Cost:** None.
- **Test:** `tests/system/regressions/tools/test_atomic_restores_modified_file.py`.

# Repeating a killed atomic sync restored old files with future times (repeated_atomic_restores_old_files)

- **Found by:** an independent tester (a model), in the area "tools".
- **Symptom:** After a kill just after the exchange, the next `sync --atomic --delete` moved the old build into the new
  one as conflict files.
- **Cause:** It took each file with a modification time after the first walk for a concurrent write.
- **Fix:** A modification time after the change time is no evidence of a write.
- **Cost:** None.
- **Test:** `tests/system/regressions/tools/test_repeated_atomic_restores_old_files.py`.

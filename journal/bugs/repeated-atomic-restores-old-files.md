# Repeating a killed atomic sync restored old files with future times (repeated_atomic_restores_old_files)

- **Found by:** an independent tester (a model), in the area "tools".
- **Symptom:** After a kill just after the exchange, the next `sync --atomic --delete` moved the old build into the new
  one as conflict files.
- **Cause:** It took each file with a modification time after the first walk for a concurrent write.
- **Fix:** The next run reads what the killed one has replaced from its [manifest](atomic-late-writes.md). Times
  decide only about the files of unreadable directories and those whose removal was in progress. There, a modification
  time after the change time is no evidence of a write.
- **Cost:** That of the manifest.
- **Test:** `tests/system/regressions/tools/test_repeated_atomic_restores_old_files.py`.

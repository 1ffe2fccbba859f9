# An atomic sync undid removals of kept files (atomic_undoes_removal)

- **Found by:** an independent tester (a model), in the area "operator".
- **Symptom:** An excluded file that was unlinked during `sync --atomic` existed again afterwards, with exit status 0.
- **Cause:** The command repeated such removals only after the exchange, so a run that was killed then never did. And an unlink that resolves its directory
  before the exchange and commits after it removes only the old tree's link (inferred from the code).
- **Fix:** It [repeats them before the exchange](atomic-truncates-renamed-file.md), which has the cost.
- **Still open:** The unlink in flight. It leaves the same state as an `rm -r` of the old tree, and repeating that
  [deleted published files](staging-cleanup-deletes-published-files.md).
- **Test:** `tests/system/regressions/tools/test_atomic_undoes_removal.py`. Its case `unlink` is expected to fail.

# An atomic sync undoes removals of kept files (atomic_undoes_removal)

- **Found by:** an independent tester (a model), in the area "operator".
- **Symptom:** An excluded file that was unlinked during `sync --atomic` existed again afterwards, with exit status 0.
- **Cause:** There are two. An unlink that resolves its directory before the exchange and commits after it removes only the old tree's link
  (inferred from the code). And a run that is killed after the exchange never repeats the removals that preceded it.
- **Status:** Open. No code was tried. The first case leaves the same state as an `rm -r` of the old tree, and repeating that
  [deleted published files](bug-staging-cleanup-deletes-published-files.md). In the second, the next run links the kept files again, which
  destroys the change times that prove a removal safe, and the killed run's own cleanup looks like removals too. It would have to settle
  the earlier tree before it records the destination, from a manifest with the kept entries and the time of the exchange.
- **Test:** `tests/system/regressions/tools/test_atomic_undoes_removal.py`, expected to fail.

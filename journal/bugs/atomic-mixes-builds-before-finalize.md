# Overlapping atomic syncs mixed two builds before the upgrade was finalized (atomic_mixes_builds_before_finalize)

- **Found by:** an independent tester (a model), in the area "tools".
- **Symptom:** The destination held the files of both builds and a conflict file for each common one. Kept files could
  be lost too.
- **Cause:** Until `upgrade finalize` the masters ignore preconditions, so a run exchanged its tree with another run's,
  and took all files of that for late writes.
- **Fix:** The run looks up the destination just before the exchange, and the replaced tree after it. If that is another
  tree, it reverts the exchange and fails. It checks the claim of an earlier staged tree in the same way.
- **Cost:** Five lookups. Before the upgrade is finalized, readers may briefly see the whole build of a run that then
  fails.
- **Test:** `tests/system/regressions/tools/test_atomic_mixes_builds_before_finalize.py`.

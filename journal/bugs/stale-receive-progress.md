# A restore that was started over skipped all renames (2.3)

Found by an independent tester (a model) of the operator's tools.

**Symptom.** After an interrupted incremental stream, emptying the path and receiving both streams again exited with 0
and applied no rename.

**Cause.** The old `.receive-*` snapshots counted as progress. Their names are a hash, so no other stream could find
them.

**Fix.** Their origin names the root, and each receive that starts there deletes them. Progress is also void after any
later receive's snapshot, which covers that of 0.2.0. A path that equals the base always starts afresh.

**Cost.** None.

**Test.** `tests/system/regressions/tools/test_restarted_restore_skips_renames.py`

# A quota that both snapshots fit blocked an incremental stream (quota_blocks_incremental_receive)

Found by an independent tester (a model) of the operator's tools.

**Symptom.** Every attempt failed with `EDQUOT` if one file grew and a later one shrank.

**Cause.** Files were applied in inode order, so the truncation was never reached.

**Fix.** The sender truncates the files that shrink in the phase of removals, with the existing record types.

**Cost.** One more query for each changed file in `send`. Streams that 0.2.0 wrote keep their order: clear the quota to
receive those.

**Test.** `tests/system/regressions/tools/test_quota_blocks_incremental_receive.py`

# `backup receive` decided from a lagging view

Found by an independent tester (a model) of the operator's tools.

**Symptom.** Through a cache that lagged, it printed "Received" without restoring anything, or restored into the
directory that used to have the name.

**Cause.** The fix of 1.11 missed this command. It also returned success when its second check, under the lock,
contradicted the first.

**Fix.** It waits for the newest txid before it resolves its destination, and fails if the second check differs.

**Cost.** One query, and the wait for the cache.

**Test.** `test_receive_trusts_stale_view.py` in `tests/system/regressions`.

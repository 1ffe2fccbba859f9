# A refused start of 0.2.0 erased the runtime counter

Found by an independent tester (a model) of the operator's tools.

- **Symptom:** after an attempted rollback, a master counted as rebooted. With another master down, the cluster stayed unavailable.
- **Cause:** 0.2.0 creates its counter file before it refuses the directory. The next start renamed that empty file over the valid counter.
- **Fix:** an empty counter file of an earlier release is removed instead.
- **Cost:** none.
- **Tests:** `test_refused_downgrade_erases_counter.py`, `MappedCounterTest.IgnoresAnEmptyCounterOfAnEarlierRelease`.

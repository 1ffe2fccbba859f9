# A store that was repeated after a failed write-back was lost (1.9)

**Found by** an independent tester (a model), area strict mounts, and another with recorded histories.

**Symptom.** `msync` failed on a full volume or in an outage. The program repeated its stores afterwards, and the second `msync` succeeded without
writing anything.

**Cause.** A write-back became the served copy of its page before its commit. The kernel kept the page after a failure, so the repeated stores changed
no byte.

**Fix.** A failed write-back drops its pages. `fsync` reports the failure until that drop has ended, so the next store faults in what the file really
holds.

**Cost.** After a failure, the mapping no longer shows the lost stores.

**Test.** `tests/system/regressions/mount/test_repeated_store_lost.py` and `tests/system/regressions/mount/test_msync_after_failed_writeback.py`.

# `EINTR` from a lock request that was granted (2.14)

- **Found by** an independent tester (a model), area `strict`.
- **Symptom.** `flock` failed with `EINTR` and held the lock.
- **Cause.** A granted request still counted as waiting while it dropped the file's mapped pages, so any signal ended it at once.
- **Fix.** A request stops waiting as soon as it is granted, and is then interrupted only like any other change.
- **Cost.** None.
- **Test.** `regressions/mount/test_interrupted_lock_held.py`.

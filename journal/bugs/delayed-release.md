# A closed file stayed busy or locked during write-back of another (delayed release)

- **Found by** an independent tester (a model), area `mount`.
- **Symptom.** While a large mapping was written back, `cp program p && ./p` failed with `ETXTBSY`, which 0.2.0 did not do. `flock(LOCK_NB)` and
  `F_GETLK` met the lock of a closed descriptor.
- **Cause.** The kernel queues a RELEASE behind thousands of write-back requests, and later calls pass that queue. The daemon waited 100 ms for it, or
  not at all.
- **Fix.** `BackgroundQueue` counts the write-back requests. While they may fill the kernel's slots, a call that conflicts with a handle of this mount
  waits for its RELEASE. For a lock, that handle must have had a FLUSH.
- **Cost.** During heavy write-back, a correct `ETXTBSY`, or a conflict with a lock whose holder has closed a duplicate, can take the client's
  timeout.
- **Test.** `regressions/mount/test_delayed_release_gives_etxtbsy.py`, `test_delayed_release_keeps_flock.py` and
  `test_delayed_release_shows_lock.py`.
- **Open.** Other mounts still see the lock until the RELEASE arrives. The last test's case `other_mount` is expected to fail.

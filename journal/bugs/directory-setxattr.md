# `setxattr` of a directory deadlocked a lagging mount (3.8)

- **Found by** an independent tester (a model), area `history`.
- **Symptom.** Just after another host had changed a file in the directory, `setxattr` never returned, and neither did any lookup there.
- **Cause.** The call checks permissions under the directory's lock. After a restart, that GETATTR passed for one of a path walk, and waited for an
  expiry of entries, which needs the lock.
- **Fix.** The kernel of a writable lagging mount caches no entries any more, so there is no expiry. Recognizing the call by its kernel stack also
  worked, but needed `CAP_SYS_ADMIN`.
- **Cost.** Each lookup on such a mount reaches the daemon.
- **Test.** `regressions/mount/test_directory_setxattr_deadlock.py`.

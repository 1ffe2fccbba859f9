# Any close consumed the writer's write-back error (1.10)

**Found by** an independent tester (a model), area strict mounts.

**Symptom.** `cat` of a mapped file failed on a full volume, and the writer's `msync`, `fsync` and `close` then succeeded for lost stores.

**Cause.** Each inode had one status, which the first FLUSH or FSYNC of any descriptor cleared. An unlock ignored it.

**Fix.** Failures are numbered, and each open file remembers the last that its `fsync` has reported. A `close` of a writable descriptor reports a
failure without consuming it, because it may be that of a child process. An unlock releases the lock and reports it once.

**Cost.** None.

**Test.** `tests/system/regressions/mount/test_msync_error_taken.py`.

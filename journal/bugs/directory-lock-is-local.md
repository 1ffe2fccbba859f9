# A lock on a directory excludes only its own host: not fixed (K16)

- **Found by** a review of the journal and the docs.
- **Symptom.** Two mounts get `flock(LOCK_EX)` on one directory at once, and `F_GETLK` misses another mount's lock on it.
- **Cause.** FUSE has no `lock` or `flock` operation for directories, so the kernel keeps these locks itself.
- **Why no fix exists.** The daemon gets no request, so it can neither forward the lock nor refuse it. That needs a change of the kernel.
- **Test.** `regressions/mount/test_directory_lock_is_local.py`, which is expected to fail.

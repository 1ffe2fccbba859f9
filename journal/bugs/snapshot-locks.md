# An exclusive lock on a snapshot's file was granted to everyone (2.29)

- **Found by** an independent tester (a model), area `reports`.
- **Symptom.** Two instances of a script that locks its own file both got the lock.
- **Cause.** The client granted each lock on a snapshot's file, because that cannot change. But a lock often protects something else.
- **Fix.** An exclusive lock fails with `ENOLCK`, so the shared ones have nothing to conflict with. A table in the daemon was rejected, since two
  hosts would still both get the lock.
- **Cost.** A program that needs an exclusive lock on a snapshot's file fails.
- **Test.** `regressions/mount/test_snapshot_locks_exclude_nobody.py`.

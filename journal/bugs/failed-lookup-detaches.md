# Before Linux 7.3, a denied lookup detached a mount

- **Found by** an independent tester (a model), area `kernels`.
- **Symptom.** After a squashed root's `stat`, a mount below a directory with an ACL, or on a file, was gone, and the next write replaced the
  cluster's file.
- **Cause.** Only `EINTR` and `ENOMEM` [keep the entry](../mount-lookup-errors.md). The daemon chose `ENOMEM` only for a directory that the parent's
  owner could look up.
- **Fix.** It also does so for each name that occurs in the path of a mount point, in snapshots too.
- **Restart.** The same test's lookups that a dead daemon left are now answered by the next one.
- **Cost.** On those kernels, each lookup that only the servers deny reads `mountinfo` of all mount namespaces.
- **Test.** `regressions/kernels/test_failed_lookup_detaches_mounts.py`.

# A discarded reply kept an old mode and owner in the kernel (4.2)

- **Found by** an independent tester (a model), area `container`.
- **Symptom.** A program stayed set-user-ID after `chmod u-s`, a 0600 file opened, a 0644 file did not, and a former owner deleted a file.
- **Cause.** The daemon makes the kernel discard replies whose size it must not take, and the kernel discards others during each local write. It then
  checks permissions by the mode and owner that it had before.
- **Fix.** `PermissionTable` records what the kernel has of each regular file. If a LOOKUP or GETATTR would differ, it first repeats a refresh until
  `statx` shows the new values in the kernel's inode, or fails after the timeout. Every second refresh holds the inode's lock and buffers no write,
  because a local appender defeated all others.
- **Cost.** Two short-lived threads at the first use of a cached file after another host's `chmod` or `chown`, or [rarely](restart-refreshes-each-file.md) after a daemon restart. [About 25
  bytes](permission-table-memory.md) for each file in the kernel's cache.
- **Test.** In `regressions/mount`: `test_restart_keeps_old_mode.py`, `test_growing_file_keeps_old_mode.py` and `test_pid_namespace_former_owner.py`.
  Also `test_mount_permissions.py::test_remote_chmod_applies_beside_a_local_writer`.
- **Open.** From reading: there is no refresh for a daemon that has neither `CAP_SYS_ADMIN` nor a path to its mount point, and none in the LOOKUP of a
  file that a dead daemon's handle still has open. For a directory or special file, an older reply that is applied late can make the kernel discard
  one newer reply.

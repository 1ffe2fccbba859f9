# After a removal, the kernel kept a directory's old mode for 100 ms (8.14)

- **Found by** `test_results_modes_and_acls_equal_those_of_ext4[pid_namespace]`, on a machine that was fast enough.
- **Symptom.** A caller outside the daemon's PID namespace walked through a directory whose new ACL denied that.
- **Cause.** A failed `rmdir` of that directory preceded the change. The daemon [makes the kernel discard replies](link-enoent.md) about a file
  while it loses a name, which lasts 100 ms if the caller cannot be observed. The kernel meanwhile checked permissions by the old mode.
  The first guesses, a stale lease and a cached ACL, were wrong: a log of all replies showed the right mode in each.
- **Fix.** Nothing is discarded for a directory, or after a failed removal. A request about a special file waits until those 100 ms are over.
  `PermissionTable` already covered regular files.
- **Cost.** Such a caller's next use of a FIFO, socket or device takes up to 100 ms after it has removed another name of it.
- **Test.** `test_mount_pid_namespace.py::test_kernel_applies_a_new_mode_right_after_a_removal`.

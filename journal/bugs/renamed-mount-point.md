# A remote rename unmounted the filesystems below it (2.11)

- **Found by** an independent tester (a model), area `studio`, and another, area `container`.
- **Symptom.** After another host had renamed a directory, a lookup of its old name detached a tmpfs below it, and later writes went to the cluster.
- **Cause.** The kernel detaches the mounts below a name that no longer exists, unless the entry has been moved before. Only working directories were
  moved.
- **Fix.** Mount points are followed like working directories. A `mount` call adds their ancestors at once. While lookups arrive or a mount point
  exists, the daemon reads `mountinfo` of each mount namespace every 5 s. An own rename by an anonymous caller now saves its move for the next daemon.
- **Cost.** That scan. A strict mount with a mount below it renews its leases three times a second, and renames of those directories wait for it.
- **Test.** `regressions/mount/test_remote_rename_unmounts_nested_mount.py`, and `own_move_and_restart` in `test_pid_namespace_detaches_mounts.py`.
- **Open.** The other cases of the second test, which need `--weak-coherence`. A rename of a file that is a mount point, of a mount point in its first
  5 s, or while the daemon is paused or cut off.

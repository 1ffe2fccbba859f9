# Calls that send no request had no permission check (4.1)

- **Found by** an independent tester (a model), area `access`, and others, areas `suspects` and `container`.
- **Symptom.** On Linux 7.3, any user opened root's devices in snapshots, read root's FIFOs through `O_PATH`, watched private directories, and passed
  ACLs through overlayfs.
- **Cause.** A strict mount left all checks to the servers, and these calls reach none. Overlayfs also sends requests as its mounter, whose
  capabilities `/proc` does not show.
- **Fix.** The kernel checks permissions on every mount, and the servers trust that check for credentials that overlayfs has replaced. [Deferred
  creates](../deferred-creates.md) are removed, because they would have spread to all mounts their inotify events for files that never existed.
- **Cost.** A strict mount gets one more request for each path component, and a second for users other than the owner. The creates in one directory
  commit one at a time, and each exclusive create adds a query. `access` now succeeds for a squashed root, and for writing in a snapshot, on every mount (2.33).
- **Test.** In `regressions/mount`: `test_snapshot_device_mode.py`, `test_unchecked_kernel_permissions.py`, `test_fifo_mode_not_checked.py` and
  `test_overlay_permissions.py`.

# `SIGTERM` left a mount whose path had changed (5.14)

**Found by** an independent tester (a model) for containers.

**Symptom.** After a rename of a parent of the mount point, `SIGTERM` left the mount at `ENOTCONN`, and the supervisor running.

**Cause.** The daemon unmounted the path that it had saved, and did nothing if that no longer showed the mount.

**Fix.** It saves the mount's ID, and finds the current path in `/proc/self/mountinfo`. That covers `mount --move` too.

**Cost.** None.

**Tests.** `test_sigterm_leaves_moved_mount.py`. `test_sigterm_leaves_another_mount_at_the_same_path` now expects the moved mount to be gone.

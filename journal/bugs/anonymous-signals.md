# Any signal fails the write of a caller in another PID namespace (5.8)

**Found by** an independent tester (a model) for containers.

**Symptom.** On a `--hard` mount without a quorum, `SIGCHLD` or `SIGSTOP` fails such a caller's `write` with `EIO`, and its `umount` blocks.

**Cause.** The request names thread 0, and `FUSE_INTERRUPT` names no signal and is sent only once.

**Why it is not fixed.** The daemon gets the same input for `SIGCHLD` as for `SIGKILL`. Ignoring it would leave a killed process waiting until the quorum returns. Likewise, the `GETATTR` of `umount` is that of any path's permission check.

**What changed.** Such callers are [refused by default](weak-mounts-admitted.md), at once, so they neither write nor block in `umount`. With `--weak-coherence` both remain. Use `umount -c`, or the host's PID namespace.

**Test.** `test_pid_namespace_signals.py`, which still fails.

# RWF_APPEND overwrote other mounts' appends (1.21)

**Found by** an independent tester (a model), area suspected bugs.

**Symptom.** Two mounts appended with `pwritev2(RWF_APPEND)`, and half of the records were lost, even in turn under `flock`.

**Cause.** A WRITE carries only the descriptor's flags, so the daemon wrote at the offset that the kernel had taken from its cached size.

**Fix.** The daemon reads the call's flags from `/proc/PID/syscall`, and lets the masters choose the offset. Keeping the cached size current would
have fixed only calls that do not overlap.

**Cost.** One read of `/proc` for each write.

**Test.** `tests/system/regressions/mount/test_rwf_append_overwrites.py`.

**What remains.** The flag of an `io_uring` or `io_submit` request is in no file of `/proc`, and neither is that of a 32-bit caller or of one that the
daemon may not trace. Those writes still follow the descriptor's flags.
No daemon can fix that: such a WRITE has the same bytes as one at a chosen offset that equals the kernel's size, and the two must differ if another mount has
appended meanwhile.

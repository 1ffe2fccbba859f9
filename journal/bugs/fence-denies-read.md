# The fence failed plain reads with `EPERM` (5.2)

**Found by** three independent testers (models), for containers, stress and reports.

**Symptom.** A `read` failed after an outage for 32-bit programs and for callers that the daemon cannot inspect. The holder of an `F_SETLEASE` write lease got `SIGIO`, and could never read.

**Cause.** An unknown call counts as a [late copy](../late-copies.md), and the 32-bit numbers were unknown. The fence was lowered only by a read's event, for which the kernel opens the file, and so breaks its lease.

**Fix.** The daemon knows the 32-bit numbers. It lowers the fence for the mount point before attaching it, after each raise, and after an event has failed.

**Cost.** One `GETATTR` after each raise.

**Not fixed.** An event does not name its call, and a copy that was shortened to nothing sends no request. So without `CAP_SYS_PTRACE`, or outside the PID namespace, allowing a read would also allow a silently short copy, and the error stays.
Each event still breaks a write lease, since `fanotify_init` refuses `O_PATH`: during an outage, through a new bind mount, and once after a restart.

**Tests.** `test_fence_denies_plain_read.py`, `test_fence_denies_lease_holder.py`, `test_file_lease_fails_read.py`. `test_pid_namespace_denies_read.py` and the case `no_ptrace` still fail.

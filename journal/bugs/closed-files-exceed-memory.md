# Closed files took memory beyond `memory_limit` (5.6)

**Found by** an independent tester (a model), area stress.

**Symptom.** After `sendfile` of 300,000 small files, a daemon with a limit of 16 MiB had 145 MiB, and stalled all callers for up to 0.5 s.

**Cause.** It remembered the version of each closed file's pages for as long as the kernel had the inode, and checked all of them in one step.

**Fix.** Each sweep keeps at most 8,192 of these records, which also bounds its duration.

**Cost.** With more files than that in the page cache, a program's pages may be read again at its next start. Files with callers outside the daemon's PID
namespace still have no limit.

**Test.** `tests/system/regressions/mount/test_closed_files_exceed_memory.py`.

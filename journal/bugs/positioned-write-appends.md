# RWF_NOAPPEND appended (1.27)

**Found by** an independent tester (a model), area reports of other filesystems' bugs.

**Symptom.** `pwritev2(RWF_NOAPPEND)` on an `O_APPEND` descriptor wrote at the end of the file instead of at its offset.

**Cause.** A WRITE carries only the descriptor's flags.

**Fix.** The daemon reads the call's flags, as for [`RWF_APPEND`](rwf-append-overwrites.md).

**Cost.** One read of `/proc` for each write.

**Test.** `tests/system/regressions/mount/test_positioned_write_appends.py`.

**What remains.** The flag of an `io_uring` or `io_submit` request is in no file of `/proc`, and neither is that of a 32-bit caller or of one that the
daemon may not trace. Those writes still follow the descriptor's flags.

# An asynchronous read into a mapping deadlocked the event loop (3.7)

- **Found by** an independent tester (a model), area `stress`.
- **Symptom.** One process read with `io_submit` into a shared mapping of the mount while another opened the mapped file. Every call on the mount then
  blocked.
- **Cause.** With `FUSE_ASYNC_DIO`, the kernel ends a READ inside the daemon's write of its reply, and locks each page of the buffer there. The opener
  held that lock, and waited for a WRITE. The supervisor's replies for a dead daemon could block alike.
- **Fix.** The mount no longer requests `FUSE_ASYNC_DIO`, so the caller's own thread takes those locks. Separate reply threads were rejected: a
  request does not show whether it is asynchronous, and any number of them can block. Direct I/O also takes no background slot any more.
- **Cost.** `io_submit` blocks, so one thread has a queue depth of 1. An asynchronous write that fails halfway is now a short write, like a `pwrite`.
- **Test.** `regressions/mount/test_async_read_deadlocks_daemon.py`.

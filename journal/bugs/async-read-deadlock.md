# An asynchronous read into a mapping deadlocked the event loop (3.7)

- **Found by** an independent tester (a model), area `stress`.
- **Symptom.** One process read with `io_submit` into a shared mapping of the mount while another opened the mapped file. Every call on the mount then
  blocked.
- **Cause.** The kernel ends an asynchronous READ inside the daemon's write of its reply, and locks each page of the buffer there. The opener held
  that lock, and waited for a WRITE.
- **Fix.** While the kernel has any mappable page, a separate pool writes the replies to READs into buffers. The first attempt gave up
  `FUSE_ASYNC_DIO`. It was undone, because io_uring continues a short synchronous read, and so can mix two versions. From reading, the supervisor can
  still block like this when it fails a dead daemon's READ.
- **Cost.** One more wake-up of a thread for each such READ.
- **Test.** `regressions/mount/test_async_read_deadlocks_daemon.py`.

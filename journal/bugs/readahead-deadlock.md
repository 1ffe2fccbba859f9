# `posix_fadvise` and an `open` deadlocked the event loop (3.6)

- **Found by** an independent tester (a model), area `stress`.
- **Symptom.** After `POSIX_FADV_WILLNEED` on a write-only descriptor, the next open of the file blocked the whole mount.
- **Cause.** The event loop raised the size of a file without readers by a notification that locks the last page. Readahead checks no access mode, so
  it held that lock until the loop answered its READ.
- **Fix.** The loop does so only for a file without any handle. The kernel releases a handle after its last READ and write-back, so no request then
  locks a page. Otherwise the open's update raises the size from a thread.
- **Cost.** One job of a thread for an open of a file that has only write-only handles.
- **Test.** `regressions/mount/test_readahead_deadlocks_daemon.py`.

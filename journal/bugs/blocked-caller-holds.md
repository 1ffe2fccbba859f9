# A request under the inode's lock waited for a caller that was blocked on it (3.9)

- **Found by** an independent tester (a model), area `stress`.
- **Symptom.** `setxattr`, `rename` or `chown` of a file that another process polled with `lseek` hung or stalled the view for 10 s, and other hosts'
  writes failed.
- **Cause.** The request waited for proof that the last `lseek` had finished. That thread was already blocked in its next call, and so was the
  daemon's own `lseek`. Only the hold of a `stat` ended when its caller blocked.
- **Fix.** An `lseek` cannot block after its reply, so a blocked caller has finished. A blocked caller of SETATTR, LINK, a punch or a clone has set
  the size and can only clear pages. Its hold ends, and the kernel gets none of those pages until there is proof. That needs no list of the requests
  that hold the lock. The waits of GETATTR, OPEN and READ also have the call's deadline. [Anonymous callers and creators](../mount-waits.md#what-remains)
  have only that. On a strict mount an anonymous `lseek` holds no version at all, since the size of any newer one is a valid result.
- **Cost.** None measured.
- **Test.** `regressions/mount/test_setxattr_deadlocks_file.py`, `regressions/mount/test_rename_blocks_view.py`,
  `regressions/mount/test_getxattr_blocks_view.py`, `test_mount_anonymous_waits.py`, `test_mount_mixed_load.py`.

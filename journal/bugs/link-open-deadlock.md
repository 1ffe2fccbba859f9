# `link`, `chmod` and `open` of one file deadlocked (3.10)

- **Found by** an independent tester (a model), area `strict`.
- **Symptom.** `link` blocked for 10 s with the locks of the file and its directory, and failed with `EIO` although it had run.
- **Cause.** The reply to a `chmod` of a closed file stayed recorded although the LINK, which holds the inode's lock, proved it finished. An open
  revived it, and the LINK then waited for a thread that was blocked on the LINK's locks.
- **Fix.** A holder of the lock retires the replies of a closed file too. The hold also [ends when its caller blocks](blocked-caller-holds.md).
- **Cost.** None.
- **Test.** `regressions/mount/test_link_open_deadlock.py`.

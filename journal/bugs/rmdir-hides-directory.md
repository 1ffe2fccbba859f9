# An `rmdir` made another, live directory list as empty (2.1)

- **Found by** an independent tester (a model), area `history`, and another, area `lagging`.
- **Symptom.** An `rmdir` raced another host's rename. The directory that had been moved away then listed as empty on that mount, without an error.
- **Cause.** The masters removed the directory that had the name at the commit. The kernel set `S_DEAD` on the one that it had looked up.
- **Fix.** An `rmdir`, and a `rename` over a directory, have the precondition that the name still refers to the kernel's inode. Otherwise `ESTALE`
  makes the kernel repeat the call. If that inode has been removed too, the change runs without the precondition.
- **Cost.** One more commit in such a race. It needs `upgrade finalize`.
- **Test.** `regressions/mount/test_strict_rmdir_hides_directory.py` and `test_stale_entry_kills_directory.py`.
- **Open.** The kernel repeats a call once, so one that loses two races fails with `ESTALE`, and changes nothing. A daemon that restarts between the
  lookup and the change has no precondition to send.

# `getcwd` kept the destination of a rename that another host had reverted (reverted_rename_keeps_old_path)

- **Found by** an independent tester (a model), area `history`.
- **Symptom.** A host renamed `/queue/job` to `/active/job`, and another renamed it back before that call had returned. In that working directory,
  `getcwd` and `..` kept showing `/active`.
- **Cause.** The position was the old one again, so no move was pending when the kernel applied the reply to the first rename.
- **Fix.** After an own rename of a followed directory, the daemon walks again if its position is not the destination. It checks that with the reply,
  and again once the kernel has applied the reply.
- **Cost.** Such a rename takes one probe of the old parent's lock in the background.
- **Test.** `regressions/mount/test_reverted_rename_keeps_old_path.py`. Without the fix it failed in 1 of 6 runs, and in 8 of 8 once the caller shared
  its core with a busy loop.
- **Open.** `getcwd` shows the destination until that walk has ended. From reading, the second check can come too early for a caller outside the
  daemon's PID namespace.

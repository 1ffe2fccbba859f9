# `getcwd` kept the destination of a rename that another host had reverted (reverted_rename_keeps_old_path)

- **Found by** an independent tester (a model), area `history`.
- **Symptom.** A host renamed `/queue/job` to `/active/job`, and another renamed it back before that call had returned. In that working directory,
  `getcwd` and `..` kept showing `/active`.
- **Cause.** The position was the old one again, so no move was pending when the kernel applied the reply to the first rename.
- **Test.** `regressions/mount/test_reverted_rename_keeps_old_path.py`, which is expected to fail.

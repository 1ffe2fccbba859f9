# A killed and repeated `sync --atomic` leaves an earlier version of a file: not fixed (resumed_atomic_keeps_old_save)

- **Found by** an independent tester (a model) of the fixes of `sync`.
- **Symptom.** A program keeps saving a kept file by `rename`, and the command is killed after the exchange. In 8 of 12 rounds, its repetition left an earlier version under
  the name and the newest as `NAME.quorumfs-conflict-*`, and exited with 1.
- **Cause.** From reading: [the fix of a missing name](atomic-hides-saved-file.md) leaves the outdated link for the cleanup to replace. The manifest has no fingerprints of
  kept files, so a resumed cleanup cannot tell that link from a file that was written since.
- **Fix.** None was built. It needs those fingerprints in the manifest. The earlier fix stays, because without it the name was missing in every such run, with no kill and no report.
- **Test.** `regressions/tools/test_resumed_atomic_keeps_old_save.py`, which is expected to fail.

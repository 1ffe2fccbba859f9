# `cp` refused to restore from a `--snapshot` mount (5.4)

Found by an independent tester (a model) of the operator's tools.

**Symptom.** It failed with "cannot copy into itself".

**Cause.** Such a mount reported the live inode numbers, so `cp` took its files for the destination's.

**Fix.** Every node of a snapshot mixes the txid into its inode number, as those below `.snapshots` already did.

**Cost.** The inode numbers of such a mount change.

**Test.** `test_snapshot_mount_restore_refused.py` in `tests/system/regressions`.

# `cp` refused a snapshot that was taken during `rm`

Found by an independent tester (a model) of the operator's tools.

**Symptom.** With a relative path, a symbolic link or a `--snapshot` mount as its source, it asked for the removal of an
xattr that a snapshot cannot lose.

**Cause.** The fix of 2.4 recognized a snapshot by `/.snapshots/` in the text of the operand.

**Fix.** It uses the inode number, in which a mount marks the files of snapshots.

**Cost.** None.

**Test.** `test_snapshot_of_removal_refused.py` in `tests/system/regressions`.

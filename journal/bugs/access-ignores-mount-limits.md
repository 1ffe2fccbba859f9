# `access` succeeds for a squashed root, and for writing in a snapshot (2.33)

- **Found by** an independent tester (a model), area `access`, and another, area `studio`.
- **Symptom.** `test -r` and `test -w` succeed, and the `open` is then refused. A squashed root also enters directories and opens FIFOs of other
  users.
- **Cause.** A kernel that [checks permissions](kernel-permission-checks.md) sends no ACCESS, and knows neither of the squashing nor that a
  snapshot is read-only.
- **Fix.** None. The daemon gets only a GETATTR, which is the same for `stat`, and none at all in a snapshot. FUSE cannot mark an inode immutable, and
  a mode without write bits would make `cp -a` restore wrong modes.
- **Cost.** It now affects strict mounts on Linux 7.3 too. No file's contents are exposed or changed, since the servers check each `open`.
- **Test.** `regressions/mount/test_squashed_root_access.py` and `test_snapshot_reported_writable.py`, which are expected to fail.

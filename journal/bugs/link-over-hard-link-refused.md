# `sync` refused to replace a hard link by a symbolic link to another

Found by an independent tester (a model) of the operator's tools.

**Symptom.** A valid `sync` failed every time.

**Cause.** The fix of 1.20 compared inodes. A link to another name of the same inode is no loop, and loses nothing.

**Fix.** A file with several links is refused only if the link leads to the same name in the same directory.

**Cost.** Two path resolutions for such a file.

**Test.** `test_sync_refuses_link_over_hard_link.py` in `tests/system/regressions`.

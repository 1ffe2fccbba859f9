# Overlapping atomic syncs lost the files that both keep (1.12)

- **Found by:** an independent tester (a model), in the area "copy".
- **Symptom:** Two runs exited with 0, and extra and excluded files were gone.
- **Cause:** The second run copied the kept files from a tree that the first was removing, and then exchanged whatever had the
  name.
- **Fix:** A mutation can now state preconditions, which the masters check in its transaction (`src/protocol/preconditions.h`,
  tested in `tests/fs/precondition_test.cc`). The exchange requires that both names still have the inodes that the run has read. A
  local disk, or a cluster before `upgrade finalize`, has no such atomic check. There the [removal](atomic-late-writes.md)
  keeps every entry that the run has not seen.
- **Cost:** A run whose destination was replaced meanwhile fails, and must be repeated.
- **Test:** `tests/system/regressions/tools/test_concurrent_atomic_loses_files.py`.

# `sync --delete` emptied a mounted filesystem (sync_deletes_inside_mount_point)

- **Found by:** an independent tester (a model), in the area "tools".
- **Symptom:** Files below a mount point in a local destination were deleted if the source had a directory of that name.
- **Cause:** Only the removal of a whole directory stopped at a mount point.
- **Fix:** The walk notes that it has passed a mount point, and the deletions below it are reported instead.
- **Cost:** Such extra files fail the command until they are excluded.
- **Test:** `tests/system/regressions/tools/test_sync_deletes_inside_mount_point.py`.

# On overlayfs, an atomic sync kept hard-linked old files (atomic_on_overlay_keeps_old_files)

- **Found by:** an independent tester (a model), in the area "tools".
- **Symptom:** `sync --atomic --delete` moved old files with several links into the new tree, and exited with 1.
- **Cause:** A local removal renames the file, and then compares it with the listed one. On overlayfs that rename gives
  such a file of a lower layer another inode number.
- **Fix:** The inode number is compared before the rename, and the size, mode and modification time after it.
- **Cost:** One `lstat` for each removed file.
- **Test:** `tests/system/regressions/tools/test_atomic_on_overlay_keeps_old_files.py`.

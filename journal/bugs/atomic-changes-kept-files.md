# An atomic sync changed the files that it keeps (2.20)

- **Found by:** an independent tester (a model), in the area "copy".
- **Symptom:** A nested quota was dropped, hard links were split, and files of other users changed their owner.
- **Cause:** Kept entries were copied, and only the top directory was checked for a quota.
- **Fix:** Kept files are hard-linked, so they stay the same inodes. The run refuses a quota or mount point anywhere in the old
  tree, a link that the kernel refuses, and a kept directory whose owner it cannot restore.
- **Cost:** One query for each directory of the old tree. Those destinations need a sync without `--atomic`.
- **Test:** `tests/system/regressions/tools/test_atomic_changes_kept_files.py`.

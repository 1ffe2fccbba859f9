# A failing sync had already deleted a replaced directory (1.15)

- **Found by:** an independent tester (a model), in the area "copy".
- **Symptom:** A directory was renamed in the source and left a link. The sync failed, and the destination had its files under
  neither name.
- **Cause:** A directory that a file replaces was removed during the walk.
- **Fix:** Such files are copied last, under temporary names. The directories go only if nothing has failed and the source is
  unchanged.
- **Cost:** The file and the directory need space at the same time.
- **Test:** `tests/system/regressions/tools/test_early_directory_deletion.py`.

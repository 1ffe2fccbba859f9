# `cp` replaced a file by an absolute link to itself (1.20)

- **Found by:** an independent tester (a model), in the area "copy".
- **Symptom:** The file was lost and gave `ELOOP`, with exit status 0.
- **Cause:** The link was resolved from the volume's root, and not checked at all for a local destination or by `sync`.
- **Fix:** An absolute target is also resolved on the local machine. `sync` has the check too, also for a replaced directory and
  with `--atomic`.
- **Cost:** One path resolution for a link that replaces another type of file.
- **Test:** `tests/system/regressions/tools/test_symlink_replaces_its_target.py`.

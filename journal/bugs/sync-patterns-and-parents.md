# `sync` misread `?`, and ignored a default ACL (8)

- **Found by:** an independent tester (a model), in the area "copy".
- **Symptom:** `--exclude 'caf?.psd'` did not protect `café.psd`. The parents that `sync` creates lost the group access of a
  default ACL.
- **Cause:** `fnmatch` ran in the C locale. The parents were created with mode 0700, and then given the mode of the umask.
- **Fix:** A pattern also matches in the locale C.UTF-8. Parents are created with mode 0777 and the umask, as by `mkdir`.
- **Cost:** None.
- **Test:** `tests/system/test_sync_concurrent_writes.py`.

# `sync` changed a hard link outside its destination (2.21)

- **Found by:** an independent tester (a model), in the area "reports".
- **Symptom:** A version that was kept by `cp -al` got the new owner and mode.
- **Cause:** The guard compared link counts, which include links outside both operands.
- **Fix:** A file with several links is replaced if its attributes differ.
- **Cost:** Such a file is copied again.
- **Test:** `tests/system/regressions/tools/test_sync_changes_outside_link.py`.

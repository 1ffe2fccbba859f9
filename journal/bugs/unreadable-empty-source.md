# An unreadable empty file failed a copy (unreadable_empty_source)

- **Found by:** an independent tester (a model), in the area "tools".
- **Symptom:** `cp` and `sync` failed for an empty local file without read permission, such as another user's lock file. Release
  0.2.0 copies it without opening it.
- **Cause:** Every empty file is read, because those of `/proc` have data beyond their size.
- **Fix:** If that `open` is denied, the size is trusted on a filesystem that has blocks. On `/proc` the file still fails.
- **Cost:** None.
- **Test:** `tests/system/test_sync_concurrent_writes.py`: `test_user_copies_an_unreadable_empty_file`.

# An atomic sync dropped a file with the name of an excluded directory (atomic_drops_file_of_excluded_name)

- **Found by:** an independent tester (a model), in the area "tools".
- **Symptom:** If the source had a directory `b` and the destination a file `b`, `sync --atomic --delete --exclude b/`
  deleted the file, which the same command without `--atomic` keeps.
- **Cause:** It took each name that the staged tree lacks for one that the source lacks.
- **Fix:** For a file whose name a directory pattern matches, it asks the source.
- **Cost:** One lookup for each such file.
- **Test:** `tests/system/test_sync_concurrent_writes.py`:
  `test_file_with_the_name_of_an_excluded_source_directory_stays`.

# Removing the staged tree of a running sync deleted published files (staging_cleanup_deletes_published_files)

- **Found by:** an independent tester (a model), in the area "tools".
- **Symptom:** `quorumfs rm --recursive` of `.quorumfs-staging-*` just after the exchange made `sync --atomic` delete
  extra files from the destination.
- **Cause:** The command repeats in the new tree the deletions that others made between its links and the exchange. It
  took every missing entry of the old tree for one.
- **Fix:** It compares with the time of the exchange. A file is deleted only if no link of it has changed since then. A
  renamed one loses its old name only while it has another link. A kept file whose staged link was removed before the
  exchange is moved, and a staged tree with the marker of `quorumfs rm` is not published.
- **Cost:** One lookup for each repeated deletion. A deletion within the timestamp granularity of a local filesystem
  before the exchange is not repeated.
- **Test:** `tests/system/regressions/tools/test_staging_cleanup_deletes_published_files.py`.

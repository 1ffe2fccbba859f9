# An atomic sync restored the kept files of a moved directory (atomic_restores_moved_directory)

- **Found by:** an independent tester (a model), who reviewed [the check of kept entries](atomic-truncates-renamed-file.md).
- **Symptom:** After `mv project/server /archive/` during `sync --atomic`, the published `server/logs/game.log` was a hard link of the archived log.
  The next write truncated the archive. The exit status was 0.
- **Cause:** The source had `server` too, so it was no kept entry, and nothing checked that its path still named it.
- **Fix:** The check before the exchange covers all ancestors of kept entries. If one has lost its name, the kept entries below it leave the staged tree.
- **Cost:** One lookup for each such ancestor, and a listing if it has changed.
- **Test:** `test_exchange_restores_no_kept_entries_of_a_moved_source_directory` in `tests/system/test_sync_concurrent_writes.py`.

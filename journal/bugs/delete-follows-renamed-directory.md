# A sync emptied a directory after its rename to an excluded name (delete_follows_renamed_directory)

- **Found by:** an independent tester (a model), in the area "operator".
- **Symptom:** `sync --delete --exclude symbols/` kept deleting in an extra directory that had become `symbols`, by a rename or by another job's
  `sync --atomic`. Both exited with 0.
- **Cause:** With exclude rules it removes entry by entry, and required only that the directory is still somewhere in the destination.
- **Fix:** Each removal requires that the directory still has the path to which the rules were applied. The command then fails.
- **Cost:** The masters resolve that path for each removal. A path of over 4,095 bytes is checked only up to an ancestor, and none before `upgrade finalize`.
- **Test:** `tests/system/regressions/tools/test_delete_follows_renamed_directory.py`.

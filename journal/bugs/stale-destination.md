# Commands decided from a stale destination (1.11)

- **Found by:** an independent tester (a model), in the area "copy".
- **Symptom:** Through a lagging cache, `sync --atomic` erased a published build, `sync --delete` pruned a renamed directory, and
  `rm --force` left its tree. All exited with 0.
- **Cause:** Only a source was pinned. The destination was read in the cache's old view, and the changes went to the masters by
  inode number.
- **Fix:** `cp`, `sync`, `rm` and `quota` first require the masters' newest txid for all their reads.
- **Cost:** One query, and the wait for the cache.
- **Test:** `tests/system/regressions/tools/test_stale_destination.py`.

# An atomic sync deleted a file that was renamed and renamed back (atomic_deletes_renamed_file)

- **Found by:** an independent tester (a model), in the area "tools".
- **Symptom:** An extra or excluded file or directory that had another name while `sync --atomic` linked the kept files
  vanished, with exit status 0.
- **Cause:** The removal of the old tree dropped each entry that looked as in the first walk, whether or not it had been
  linked.
- **Fix:** `OldTree` drops only what it has linked, what it saw the source replace, and what `--delete` covers. It moves
  all else into the new tree.
- **Cost:** Such an entry is missing from the destination between the exchange and its move. If the source has its name
  too, it becomes a conflict file.
- **Test:** `tests/system/regressions/tools/test_atomic_deletes_renamed_file.py`.

# A watch could not resume while an ancestor was a file (8)

- **Found by:** an independent tester (a model), in the area "tools".
- **Symptom:** After a file had replaced an ancestor of its path, `watch --since` reported the removal. From the next cursor it
  failed with `ENOTDIR`.
- **Cause:** The path resolved in neither view, and only `ENOENT` counted as absence.
- **Fix:** A resumed watch resolves its path as far as that file, and treats `ENOTDIR` as absence.
- **Cost:** In that case, one more path resolution for each name below the file.
- **Test:** `tests/system/test_watch.py`: `test_watch_resumes_while_an_ancestor_is_a_file`.

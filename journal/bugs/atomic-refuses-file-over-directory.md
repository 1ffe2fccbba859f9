# An atomic sync with an exclude rule replaced no directory by a file (atomic_refuses_file_over_directory)

- **Found by:** an independent tester (a model), in the area "operator".
- **Symptom:** `sync --atomic --delete --exclude` failed whenever the source had a file in place of a directory.
- **Cause:** It assumed that the directory might hold excluded files, and did not look.
- **Fix:** It lists the directory, and refuses only if it finds one. One that arrives later stays in a conflict directory.
- **Cost:** One more walk of such a directory.
- **Test:** `tests/system/regressions/tools/test_atomic_refuses_file_over_directory.py`.

# `sync --delete` failed when a program created an excluded file

- **Found by** an independent tester (a model), who checked [the fix for case-insensitive destinations](sync-deletes-case-only-rename.md).
- **Symptom.** With `--exclude '*.lock'`, a lock file that appeared during the run failed it with "listed under another spelling".
- **Cause.** A regression from that fix, which looked up every source name that the destination's listing lacked, excluded ones too.
- **Fix.** It skips excluded names, which have no copy.
- **Cost.** None.
- **Test.** `test_delete_refuses_excluded_file.py`.

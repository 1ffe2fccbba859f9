# `sync --delete` deleted a file whose name had changed its case (8)

- **Found by:** an independent tester (a model), in the area "copy".
- **Symptom:** After `Art` was renamed to `art` in the source, `sync --delete` to a case-insensitive filesystem deleted that file or
  directory, and exited with 0.
- **Cause:** The copy kept its old spelling, which the source lacks, so it looked like an extra entry.
- **Fix:** Before the first deletion in a local directory, each name of the source that its listing lacks is looked up. The inodes
  that are found stay. If one of them is not in the listing, the entry cannot be identified, and the directory fails.
- **Cost:** One more listing of both sides for each local directory that has extra entries. The old spelling stays, and each `sync`
  copies such a file again.
- **Test:** `tests/system/test_sync_case_insensitive.py`. It uses a FUSE server, because the test kernels may lack `casefold`.

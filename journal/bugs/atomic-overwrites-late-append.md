# An atomic sync discarded an append to a kept file (atomic_overwrites_late_append)

- **Found by:** an independent tester (a model), in the area "operator".
- **Symptom:** A program replaced an excluded file by `rename` during `sync --atomic`, and later appended to it. The append
  vanished, with exit status 0.
- **Cause:** After the exchange, the name led to the former inode again, which took the append. The cleanup moved the newer
  inode over it, because it judged by a listing from the start of that directory's cleanup.
- **Fix:** It looks the file up again, and the rename requires that it is unchanged. Otherwise the next pass makes a conflict file.
- **Cost:** One lookup for each such replacement.
- **Still open (atomic_replaces_open_file):** A write that follows the rename, through a descriptor of the former inode, is lost, and reads are stale
  until the rename. A local rename and one before `upgrade finalize` have no precondition, so they also lose a write just after the lookup.
  The command cannot see descriptors. Never replacing would turn each save by `rename` into a conflict that leaves the old contents under the name.
  Only a replacement after the [last check before the exchange](atomic-truncates-renamed-file.md) gets this far.
- **Test:** `test_append_to_a_kept_file_prevents_its_replacement` in `tests/system/test_sync_concurrent_writes.py`.
  `tests/system/regressions/tools/test_atomic_overwrites_late_append.py` can hit the open part, and is expected to fail.

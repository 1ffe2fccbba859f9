# A log rotation during an atomic sync destroyed the archived file (atomic_truncates_renamed_file)

- **Found by:** an independent tester (a model), in the area "operator".
- **Symptom:** After `mv logs/f /archive/f` during `sync --atomic`, a write to `logs/f` truncated `/archive/f`, with exit status 0.
- **Cause:** The exchange published the hard links of kept files without checking that the old tree still had those names.
- **Fix:** Just before the exchange, the command looks up each directory with kept entries, and lists those that have changed. It removes outdated links and
  directories from the staged tree, links the new entries there, and rewrites the manifest. It repeats that after 30 ms until it finds nothing, and
  fails after 32 updates. A first attempt without the interval failed the tester's script at once: it published between two renames of a series.
- **Cost:** One lookup and a few hundred bytes for each such directory. No publication beside a program that removes or renames kept files without a pause.
  An entry that is renamed to another directory, or [replaced after the fourth update](atomic-hides-saved-file.md), can be missing between the exchange and its move.
- **Still open:** A rename that commits in the old tree after the last check: one in flight, or one through a directory that was opened earlier. A precondition
  on the exchange would not stop those that commit after it. Clones instead of links would lose the writes through open descriptors.
- **Test:** `test_exchange_restores_no_earlier_state_of_kept_entries` in `tests/system/test_sync_concurrent_writes.py`.
  `tests/system/regressions/tools/test_atomic_truncates_renamed_file.py` can hit the open part, and is expected to fail.

# An atomic sync published a tree without a file that is saved by rename (atomic_hides_saved_file)

- **Found by:** an independent tester (a model), who reviewed [the check of kept entries](atomic-truncates-renamed-file.md).
- **Symptom:** An excluded file that a program saved every 20 ms was missing from the exchange until the cleanup moved it.
- **Cause:** After the fourth update, a replaced name was unlinked and not linked again. A file that was replaced between its listing and its link was omitted.
- **Fix:** After the fourth update, the outdated link stays if it is the file's last one, since a write to it then changes no other name.
  A failed link is tried up to 8 times, with the file that has the name by then.
- **Cost:** One lookup for each of these cases. The name shows the earlier version until the cleanup replaces it, with the
  [risk for writes](atomic-overwrites-late-append.md) through it.
- **Still open:** That earlier version. The name is also still missing if the replaced file has another link, or if all 8 attempts lose the race.
  The tester's script missed the name in 1 of 8 publications under load; which cause applied was not examined.
  Linking until nothing changes would never publish beside such a program.
- **Test:** `test_exchange_publishes_a_name_that_is_replaced_after_each_link` in `tests/system/test_sync_concurrent_writes.py`.
  `tests/system/regressions/tools/test_atomic_hides_saved_file.py` can hit the open part, and is expected to fail.

# A rolling change of `log_size` aborted a majority (3.25)

- **Found by:** an independent tester (a model) of the fix for 3.25.
- **Symptom:** A sequencer with a log of 256 MiB aborted both peers with logs of 2 MiB during a `cp` of small files.
- **Cause:** The size of an entry followed the sequencer's own log, and a log below 8 MiB cannot write 1 MiB at once. The limit of
  uncommitted entries had the same flaw: they could fill a smaller log, which then had no room for the batch that records a commit.
- **Fix:** An entry holds at most 256 KiB, which fits every log, also one that shrinks later. Heartbeats carry `log_size`, and the
  smallest one limits the uncommitted entries. A full log takes the commit from memory.
- **Cost:** Small writes under full load need up to four times as many entries. Messages and disk writes still hold 1 MiB. A sequencer of
  release 0.2.0 keeps the old limits.
- **Test:** `regressions/core/test_log_size_change_aborts_masters.py` and `test_mixed_log_sizes_abort_master.py`.

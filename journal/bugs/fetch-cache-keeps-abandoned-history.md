# A repeated fetch kept files of an abandoned history (fetch_cache_keeps_abandoned_history)

- **Found by:** an independent tester (a model), in the area "tools".
- **Symptom:** After all masters were restored from older disks, `sync` exited with 0 and kept a file that the cluster no longer
  had.
- **Cause:** Its cache of listings compared txids of two histories.
- **Fix:** Such a restore restarts every master. So a record is used only if it is younger than a master's new metric
  `uptime_seconds`.
- **Cost:** One request for each fetch. After a restart of that master, or without any master, a fetch lists everything.
- **Test:** `tests/system/regressions/tools/test_fetch_cache_keeps_abandoned_history.py`.

# `status` reported a slow disk long after a stall (2.32)

- **Found by:** an independent tester (a model), area `disks`.
- **Symptom:** On an idle cluster, `status --wait` never succeeded after a stall of 5 s.
- **Cause:** The average latency changed only when a log write completed.
- **Fix:** The average is discarded after 10 s without a write.
- **Cost:** An idle master's slow disk is not reported.
- **Second cause:** While writes came a few seconds apart, the average needed about 14 of them to forget a stall of 5 s. That failed two CI runs, and
  was first [taken for overload](tests-need-idle-cores.md). The writes were presumably capacity updates: changing the disk's free space reproduced it. A
  faster write now weighs more after an idle period. `CommitTest.RareWritesDoNotKeepAPastStallInTheDiskLatency` shows it.
- **Test:** `regressions/core/test_past_stall_keeps_status_degraded.py`.

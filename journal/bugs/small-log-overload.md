# With the smallest log, overload fails calls (5.11)

- **Found by** an independent tester (a model), area `quorum`.
- **Symptom.** With a `log_size` of 2 MiB and 20,000 operations in flight, 9 to 25% of them failed, and the masters resynced 55 to 77 times.
- **Cause.** From the logs and from reading: slower masters fall behind the log and resync. Meanwhile they refuse requests as `unavailable`, after
  which congested responses no longer restart a call's timeout.
- **Not fixed.** The [limit of uncommitted entries](log-size-change.md) does not bound how far a master outside the quorum falls behind. A fix of
  the timeout was not attempted. Keep the default size.
- **Test.** `regressions/core/test_overload_with_small_log.py`, which is expected to fail.

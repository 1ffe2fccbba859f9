# Each takeover restarted all session timeouts (3.29)

- **Found by:** an independent tester (a model), area `reports`.
- **Symptom:** With a takeover every 10 s, the lock of a dead mount never ended.
- **Cause:** Only the sequencer timed the renewals, and a new one took every session as just renewed.
- **Fix:** Every master records the renewals and the log's uptime as it applies entries. A session still expires only after the
  log has committed for two thirds of its timeout.
- **Cost:** Each master decodes the session records that change. A restart or a resync of the new sequencer still restarts its
  timeouts.
- **Test:** `regressions/core/test_takeovers_keep_dead_locks.py`.

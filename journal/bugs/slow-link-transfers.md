# Transfers fail on a link of 10 Mbit/s (3.30, slow_link_read_errors)

- **Found by** independent testers (models), areas `history` and `core`.
- **Symptom.** With no fault, an upload of 24 MiB fails after 10 s, and so do most of 24 concurrent writes of 1 MiB. Fetches over such a link can fail
  too.
- **Cause.** From reading, for writes: the client starts all pieces at once, and each timeout runs while its piece waits in the client's own queue. A
  master counts congestion from the arrival of the last part, so no response extends that timeout. The cause for reads was not established.
- **Fix.** Timeouts and hedges [count from the last progress](../progress-timeouts.md).
- **Test.** `SlowLinkTest` in the simulator, `regressions/client/test_slow_link_write_errors.py` and `regressions/core/test_slow_link_read_errors.py`.

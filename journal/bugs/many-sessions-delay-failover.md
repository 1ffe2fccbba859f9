# Thousands of sessions delay a failover and a restart (K30, K31)

- **Found by** [runs at scale](../scale-runs.md#sessions).
- **Symptom.** With 2,000 sessions at 200 calls/s, a restart of all masters made 1 to 85 calls time out in four runs, against a worst latency of 1.3 s
  with 20 sessions. Losing two masters took at most 0.3 s at that rate, and 9.4 s in one run at 5,000 calls/s.
- **Cause.** Not established. The machine had a load of 150 to 560 on 32 cores, so starvation may explain part of these numbers. Every session repeats
  its TLS handshakes at once, which remains the suspect.
- **Open.** No fix was tried.
- **Test.** `test_many_sessions_delay_failover.py`, expected to fail. It runs only with `--full-size`.

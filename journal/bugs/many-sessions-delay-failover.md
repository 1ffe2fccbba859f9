# Thousands of sessions delay a failover and a restart (K30, K31)

- **Found by** [runs at scale](../scale-runs.md#sessions).
- **Symptom.** With 2,000 sessions at 200 calls/s, a restart of all masters made 1 to 85 calls time out in four runs, against a worst latency of 1.3 s
  with 20 sessions. Losing two masters took at most 0.3 s at that rate, and 9.4 s in one run at 5,000 calls/s.
- **Cause.** TLS handshakes on too few cores. After a restart of all masters, the handshake threads took 77% of the CPU time of masters and clients, about 3 ms for each side.
  The system's OpenSSL configuration preferred the key exchange P-384, which OpenSSL 3.0 computes with generic code: 86% of a handshake's instructions.
  After the loss of two masters, handshakes took about half. There, slow probes also [multiplied the requests](../stable-overload.md).
- **Fix.** Clients offer P-256, which matches the certificates and the cipher. A handshake costs 0.54 ms instead of 3.0 to 3.4. A system that keeps OpenSSL's default, X25519, presumably never had most of this cost.
- **A wrong guess** was the parsing of certificates, which is known to be slow in OpenSSL 3.0. It takes under 0.2 ms.
- **Measured** with 2,000 sessions and five masters on four cores of a machine with a load average of 100 to 130, in builds without the profile. On four idle cores, both cases passed before any change.

  | Slowest call, s | 0.3.0 | With stable overload | And P-256, two runs |
  | --- | --- | --- | --- |
  | Two masters are killed | 5.9 | 1.3 | 0.4; 1.1 |
  | All masters restart | 10.1, and one error | 10.2, and two errors | 4.1; 6.9 |

- **Test.** `test_many_sessions_delay_failover.py`. It runs only with `--full-size`.

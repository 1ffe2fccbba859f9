# A mount's own writes ended its session (own_writes_expire_session)

- **Found by:** an independent tester (a model), area `core`.
- **Symptom:** With 200 threads writing 60 KiB blocks over 2 Mbit/s, the mount lost its lock and its open unlinked file.
- **Cause:** Heartbeats share the control connection with such writes, and the window limited only the number of calls.
- **Fix:** The window also limits their bytes, to what was answered in about the last second, and at least 256 KiB.
- **Cost:** A burst of small writes after a pause needs a few round trips to reach full speed. What is in flight when a fast link
  suddenly slows down still delays the heartbeats.
- **Test:** `regressions/core/test_own_writes_expire_session.py`.

# With one master down, one slow clock set file times (2.31)

- **Found by:** an independent tester (a model), area `suspects`.
- **Symptom:** With one of three masters stopped and another 8 s behind, a new file was 8 s old.
- **Cause:** Without an agreeing majority, the earliest clock that was not behind the log won.
- **Fix:** Each master remembers the last agreed time against its monotonic clock, and prefers a clock that still shows it.
- **Cost:** None. A sequencer that has seen no agreement since its start cannot tell which of two clocks is right, and keeps the
  old rule.
- **Test:** `regressions/core/test_slow_clock_sets_file_times.py`.

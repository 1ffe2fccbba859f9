# Two tests waited for minutes on an idle machine

Found by a run of CI, whose `tsan` stage did not end.

**Symptom.** `ThreadedExecutionTest.EqualsSerialApply` took between 2 s and 333 s.

**Cause.** It spun the event loop until `LoadMeter` called it busy. That takes long iterations, and empty ones are long
only when the thread is preempted. `TlsNetworkTest` did the same.

**Fix.** Both block the loop for 300 µs in each iteration. Their assertions are unchanged, and the first takes 0.5 s.

**Cost.** None.

**Test.** The two tests themselves.

# Thousands of waiters for one lock overload the masters (5.10)

- **Found by** an independent tester (a model), area `reports`.
- **Symptom.** While 3,500 threads wait in `flock`, another mount's create and write take about 250 ms, and the lock moves six times a second. No call
  fails.
- **Cause.** Each waiter polls at least every 100 ms, and each poll decodes all waiters of the file, so the load is quadratic.
- **Not fixed.** Only the first waiter of each mount would have to poll, which was not attempted.
- **Test.** `regressions/core/test_lock_waiters_overload_masters.py`, which is expected to fail.

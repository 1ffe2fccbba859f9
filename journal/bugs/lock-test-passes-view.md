# `F_GETLK` on a lagging mount was ahead of its view (2.24)

- **Found by** an independent tester (a model), area `lagging`.
- **Symptom.** `F_GETLK` showed another host's unlock, and the next read missed the write before it.
- **Cause.** The answer came from a master, and did not move the view. Neither did the `EWOULDBLOCK` of a lock request.
- **Fix.** Both return only once the view includes the master's transaction.
- **Cost.** On a lagging client, both wait for the view, and a refused lock takes one more query.
- **Test.** `regressions/mount/test_lock_test_passes_view.py`.

# A lagging mount never left a read node that had lost its feed (3.33)

- **Found by:** an independent tester (a model), area `lagging`.
- **Symptom:** A cache was cut off from the masters. Its mount did not see a new file after 75 s, although it reached the masters and another cache.
- **Cause:** Each empty update counted as proof of liveness, and only an `open` required a newer txid.
- **Fix:** A client whose updates have not advanced for 15 s asks its node for its status. If the node has lost its feed or is behind it, the
  client asks the masters for their txid and requires it. The node then refuses the subscription, which moves. Without a quorum the masters do
  not answer, so the mount stays and keeps reading.
- **Failed attempt:** Taking the txid from the session's heartbeats. A mount that has opened no file has no session.
- **Cost:** One status request to its read node every 15 s from each lagging client of an idle volume. A client with `uses_leases` off has no
  subscription, and still moves only at an `open`.
- **Test:** `regressions/client/test_disconnected_cache_freezes_view.py`.

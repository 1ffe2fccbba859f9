# Without a quorum, current masters refused the misses of a cache (3.32)

- **Found by:** an independent tester (a model), area `lagging`.
- **Symptom:** Three masters of five were killed. Each miss of a cache failed with `EIO`, although the other two held all data.
- **Cause:** A master sends data only once it has caught up since its start, so that it knows the revocations. It confirmed that by a read
  barrier at the first request of a client or read node, which needs a quorum. The same check guards the feed, chunks and resyncs.
- **Fix:** Each node confirms it by itself as soon as it can.
- **Cost:** One read barrier per start.
- **Test:** `regressions/core/test_cache_misses_without_quorum.py`.

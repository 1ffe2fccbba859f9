# A damaged last leaf stops a bare majority (last_leaf_stops_bare_majority)

- **Found by:** an independent tester (a model), in the area "recent fixes".
- **Symptom:** One master is down, one is behind, and the third has a damaged leaf of the chunk table. The two stay in `no_quorum`. Release 0.2.0 fails too.
- **Cause:** The master waits for its chunks, which it cannot list. No resync fails, so no rebuild started.
- **Fix and cost:** Those of [the serving master](serving-master-skips-rebuild.md).
- **Test:** `regressions/core/test_last_leaf_stops_bare_majority.py`.

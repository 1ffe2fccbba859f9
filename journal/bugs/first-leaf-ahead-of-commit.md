# A damaged first leaf deadlocked a bare majority after a clean stop (first_leaf_ahead_of_commit)

- **Found by:** an independent tester (a model), area `core`.
- **Symptom:** With one master of three down, the others restarted under load. One had a damaged first leaf, and neither served again.
- **Cause:** An entry could commit during the last write of the log, and then reach the final checkpoint. Only the damaged leaf recorded that
  commit, so the peer stayed one txid behind and was no source for the repair.
- **Fix:** A clean stop repeats that write until the commit txid no longer changes. The peer then learns the commit from a heartbeat.
- **Cost:** Sometimes one more write at a stop, within the same 500 ms.
- **Second fix:** The state remains possible if that timeout expires, or after a crash between a checkpoint and the next write of the log. The master
  then [rebuilds the leaf](first-leaf-ignores-lagging-slave.md) from the peer's tree and its own log.
- **Tests:** `Shutdown.LogProvesTheCommitOfTheFinalCheckpoint` and `LeafRebuildFromMaster` in the simulator, and
  `regressions/core/test_first_leaf_ahead_of_commit.py`.

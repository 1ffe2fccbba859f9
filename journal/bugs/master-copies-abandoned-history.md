# A master copied an abandoned history from a slave (master_copies_abandoned_history)

- **Found by:** an independent tester (a model), area `core`.
- **Symptom:** After all masters were restored, one that lost its tree copied it from a slave that had kept the old history. The writes
  since the restore were lost.
- **Cause:** A resync compares histories at the txid of the local tree. For an empty tree that is 0, where all histories agree.
- **Fix:** A master without an applied position, or with a gap before its log and no master as a source, asks each slave for its `Volume`
  record. It uses the slave only if its log contains that position, whose hash covers all earlier entries.
- **Cost:** One request for each slave before such a resync, with a timeout of 2 s. A slave that is ahead of the log is no source.
- **Open:** A master whose log is empty or stale has nothing to compare. It uses slaves only beside a reachable master, and prefers live
  nodes. So does a master whose tree is intact but precedes both its log and the restore.
- **Later:** The check also covers [a damaged tree](damaged-history-leaf.md).
- **Test:** `regressions/core/test_master_copies_abandoned_history.py`.

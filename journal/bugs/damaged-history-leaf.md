# A master with a damaged last leaf copied an abandoned history (damaged_history_leaf)

- **Found by:** an independent tester (a model), area `core`.
- **Symptom:** After all masters were restored, one flipped bit made a master copy the tree of a slave that had kept the old history. A sole
  master lost the writes since the restore. Of three, the two intact ones never served again. Release 0.2.0 did neither.
- **Cause:** A resync skips the comparison of histories if the local term starts, which are in the last leaf, are unreadable. The
  [check against the log](master-copies-abandoned-history.md) ran only for a tree that was lost or preceded the log.
- **Fix:** That check also runs if any page of the tree has failed. With a stale log, it runs if no master is a source.
- **Cost:** Such a resync first asks each slave for its position, with a timeout of 2 s. A slave that is ahead of the log, or whose first leaf is
  damaged, is no source for the copy.
- **Test:** `regressions/core/test_damaged_history_leaf.py`.

# A damaged first leaf stopped a master whose log was complete (damaged_leaf_blocks_log_replay)

- **Found by:** an independent tester (a model), area `core`.
- **Symptom:** With the same leaf damaged on every master, a young volume never served again. Release 0.2.0 replayed the log.
- **Cause:** A start [keeps such a tree](damaged-page-discards-tree.md) and waits for a peer to supply the leaf, even if no peer can.
- **Fix:** The start first reads the log. If that holds every entry from the first to the tree's txid, the tree is set aside and rebuilt.
- **Limit:** Each checkpoint releases the log, so this helps only a volume that stopped before its first periodic checkpoint.
- **Cost:** A start with such damage reads the log twice.
- **Test:** `regressions/core/test_damaged_leaf_blocks_log_replay.py`.

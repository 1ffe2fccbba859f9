# A master with a damaged first leaf ignores a source that is behind (first_leaf_ignores_lagging_slave)

- **Found by:** an independent tester (a model), area `core`.
- **Symptom:** One flipped bit stops a sole master whose slave is a few transactions behind, although that tree and the log hold everything.
  Release 0.2.0 fails too. No data is lost: the master recovers once its `data/tree` is moved aside.
- **Cause:** A repair or a copy requires a source at the txid of the damaged tree. The slave cannot reach it without the master.
- **Open:** Two fixes were examined in the code, and neither was built. Copying an older tree in place lowers the txid of a running node, but the chunk
  inventory, the reclaimer, the history tracker and the release of the log all assume that it never falls. Discarding the tree at start brings back
  [the loss of the last copy](bug-damaged-page-discards-tree.md). A fix must finish the copy, and then reopen the node.
- **Test:** `regressions/core/test_first_leaf_ignores_lagging_slave.py`, which is expected to fail. Its control is the workaround.

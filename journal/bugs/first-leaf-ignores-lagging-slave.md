# A master with a damaged first leaf ignores a source that is behind (first_leaf_ignores_lagging_slave)

- **Found by:** an independent tester (a model), area `core`.
- **Symptom:** One flipped bit stops a sole master whose slave is a few transactions behind, although that tree and the log hold everything.
  Release 0.2.0 fails too. No data is lost: the master recovers once its `data/tree` is moved aside.
- **Cause:** A repair or a copy requires a source at the txid of the damaged tree. The slave cannot reach it without the master.
- **Fix:** `LeafRebuilder` copies the lagging tree into a temporary one, replays the log there, and restores the damaged leaves from it. Their digests
  verify the result. A master also keeps its log while it cannot read its position: each failed resync used to release it.
- **Rejected:** Copying the older tree in place lowers the txid of a running node, which the chunk inventory, the reclaimer and the log all exclude.
  Discarding the tree at start brings back [the loss of the last copy](damaged-page-discards-tree.md).
- **Cost:** None without damage. A rebuild starts [2 s after the failed read](serving-master-skips-rebuild.md), and copies the whole tree. It needs free space of twice the tree, and an
  eighth of `page_cache_size` in further memory.
- **Not covered:** A damaged inner page, a source that is missing from the configuration, and one that is behind the start of the log.
- **Tests:** `LeafRebuildFromSlave` in the simulator, and `regressions/core/test_first_leaf_ignores_lagging_slave.py`.

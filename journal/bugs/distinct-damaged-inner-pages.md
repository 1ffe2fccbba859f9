# Two masters with different damaged inner pages never recovered (distinct_damaged_inner_pages)

- **Found by:** an independent tester (a model), area `core`.
- **Symptom:** Two masters each had one bad inner page, and the third disk was lost. After a change that only one could apply, the volume
  never served again, although every record had an intact copy.
- **Cause:** An inner page is repaired by a copy of the whole tree, and the node's own tree was a source only at exactly the target's txid.
- **Fix:** If the sources answer but fail at a range, the node takes one batch of it from its own older tree, stamped with the target's txid.
  The target's digest decides whether the result is right, and the repair by range digests replaces what has changed since.
- **Also fixed:** After such a copy, the pin of the replaced tree hid a snapshot with the same txid, so no peer could copy that snapshot.
- **Cost:** None.
- **Limit:** A damaged range that has changed since the older tree has no intact copy, so the copy fails and the node keeps its tree.
- **Tests:** `DamagedResyncTest` and `regressions/core/test_distinct_damaged_inner_pages.py`.

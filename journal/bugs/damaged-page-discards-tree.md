# One damaged page made a node discard its tree (1.1)

Found by independent testers (models) of storage, quorums, disks and suspected code.

- **Symptom:** with one flipped bit in a different page of each node, a scrub or a disk replacement left every node at txid 0. So did
  two seconds of read errors on all masters.
- **Cause:** any failed page read reset the tree before its replacement existed. The copy then read every page of its sources, which did the same.
- **Fix:** `Tree::reset` is gone. The page cache records failed reads, and `PageRepairer` reads those pages again. A leaf's parent holds its
  range and digest, so any node's root with that digest supplies the records, and the leaf is rewritten in place while the node serves.
  Other damage copies the tree under a hidden root. The old tree stays a source, also for that copy, and its pages are freed from the
  allocator's bitmap at the commit. A master whose copy fails serves again. A failed read-ahead fails no read, and a diff batch ends before a
  damaged page. A start opens the tree three times before it calls it damaged. If only a leaf is, the node keeps its tree, and a master
  reports txid 0 until the leaf that holds its position or membership is repaired.
- **Cost:** none without damage. A scrub that finds damage reads the tree twice.
- **Open:** damage to the manifest, or to the root or an interior page above the `Volume` record, still sets the files aside at start (`test_tree_damaged_at_start.py`).
- **Tests:** `LatentDamage` in the simulator; `test_distinct_damaged_pages.py`, `test_damaged_trees_discarded.py`,
  `test_source_lost_after_discard.py` and `test_transient_read_errors_discard_trees.py`.

# Two kinds of damage still stop the volume (damaged_leaf_stops_volume, distinct_damaged_inner_pages)

- **Found by:** an independent tester (a model), area `core`.
- **Symptom:** A change that needs a leaf of which no running node has a copy stops every call. So do different damaged interior pages on two
  masters, once one has applied a transaction that the other cannot, if the third disk is lost.
- **Cause:** An entry commits before it runs, and none can be skipped. An interior page is repaired only by a copy of one whole tree at one txid.
- **Not fixed:** The first needs a replicated decision that the records are lost, since a stopped master may have applied the entry. The second
  needs a copy that accepts a range from any txid if its digest matches. Neither was attempted. The runbook no longer promises that only the
  calls that need the page fail.
- **Avoidance:** Scrub regularly. Afterwards, `--offline` reads what is intact.
- **Tests:** `regressions/core/test_damaged_leaf_stops_volume.py` and `test_distinct_damaged_inner_pages.py`, which are expected to fail.

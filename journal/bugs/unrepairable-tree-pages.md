# A change that needs a lost leaf stops the volume (damaged_leaf_stops_volume)

- **Found by:** an independent tester (a model), area `core`.
- **Symptom:** A change that needs a leaf of which no running node has a copy stops every call.
- **Cause:** An entry commits before it runs, and none can be skipped.
- **Not fixed:** It needs a replicated decision that the records are lost, since a stopped master may have applied the entry. That was not
  attempted. The runbook no longer promises that only the calls that need the page fail.
- **Avoidance:** Scrub regularly. Afterwards, `--offline` reads what is intact.
- **Test:** `regressions/core/test_damaged_leaf_stops_volume.py`, which is expected to fail.

# A failed second `init` leaves no `init-unfinished` (failed_update_leaves_no_marker)

- **Found by:** an independent tester (a model), in the area "tools", as a lead without a script.
- **Symptom:** An `init` that was killed or ran out of space while it updated a deployment left old and new configurations, and no marker.
- **Cause:** The marker also meant "write bootstrap tokens", so only the first run created it.
- **Fix:** An update writes the marker `update-unfinished` before its first change. Only the marker of a creation allows tokens or a new authority key.
- **Cost:** One more file write.
- **Test:** `tests/system/test_deployment.py`: `test_unfinished_update_leaves_the_marker` and `test_unfinished_update_does_not_replace_the_authority`.

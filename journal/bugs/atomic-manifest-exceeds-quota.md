# The manifest of an atomic sync exceeded a quota (atomic_manifest_exceeds_quota)

- **Found by:** an independent tester (a model), in the area "tools".
- **Symptom:** `sync --atomic` failed with `EDQUOT` although both trees fitted. Release 0.2.0 writes no manifest.
- **Cause:** The manifest is a file beside the destination, and a failure to write it ended the run.
- **Fix:** The run continues if a quota refuses the manifest. Only a later run reads it.
- **Cost:** If such a run is killed after its exchange, the old tree stays until somebody removes it. Later runs name it.
- **Test:** `tests/system/test_sync_concurrent_writes.py`: `test_quota_needs_no_room_for_the_manifest`.

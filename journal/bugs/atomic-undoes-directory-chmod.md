# An atomic sync undid concurrent changes of the metadata of a directory (atomic_undoes_directory_chmod)

- **Found by:** an independent tester (a model), in the area "tools".
- **Symptom:** A new mode, owner, xattr or quota of an extra directory was gone after `sync --atomic`, which exited with
  0.
- **Cause:** The run copied the metadata once, before the exchange, and looked for quotas only in its first walk.
- **Fix:** Before it removes an old directory, it compares the metadata with what it has copied, and repeats a change on
  the copy, as it does with any quota. If it cannot, as with a quota without an admin credential, it says so and exits
  with 1.
- **Cost:** One query for each directory. The copy has the earlier metadata from the exchange until that step.
- **Test:** `tests/system/regressions/tools/test_atomic_undoes_directory_chmod.py`.

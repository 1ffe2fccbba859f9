# A fetch got a partial build during its removal (2.4)

- **Found by:** an independent tester (a model), in the area "copy".
- **Symptom:** A fetch that began during `rm --recursive` exited with 0 and lacked files.
- **Cause:** The removal takes many transactions, and the fetch pinned one in the middle.
- **Fix:** `rm` first sets an xattr on the top directory, which even a full volume accepts. A copy refuses a directory that has
  it, or whose ancestor has it. Renaming the tree to a hidden name was rejected: a killed `rm` would hide what it may not delete.
- **Cost:** Two more commits for each `rm`, and one query for each ancestor of a source. A killed `rm` leaves the xattr.
- **Test:** `tests/system/regressions/tools/test_fetch_during_removal.py`.

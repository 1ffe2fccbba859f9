# An atomic sync removed what others wrote during its run (1.32)

- **Found by:** an independent tester (a model), in the area "copy".
- **Symptom:** Files that were created or changed in the destination during `sync --atomic` vanished, with exit status 0.
- **Cause:** Kept files were copied from a view of the start of the run, and the old tree was then removed whole.
- **Fix:** `OldTree` first records a fingerprint of each entry. Before the exchange it links what has changed since, or refuses if
  the source would replace that. After the exchange it removes only entries that are as recorded, each under a precondition, and
  moves the others into the new tree until the directory can be removed. Before the exchange it stores the fingerprints
  in a manifest beside the tree, by which the next run finishes the removal after a kill. A first attempt stored only the
  tree's latest change time, and so removed a file that was moved into the old tree with an old modification time.
- **Cost:** Two more listings of the old tree, one request for each removed file, and for each file up to 80 bytes of memory
  and 10 bytes in the manifest. An old tree whose manifest is lost stays until somebody removes it.
- **Test:** `tests/system/test_sync_concurrent_writes.py`.

# An atomic sync removed what others wrote during its run (1.32)

- **Found by:** an independent tester (a model), in the area "copy".
- **Symptom:** Files that were created or changed in the destination during `sync --atomic` vanished, with exit status 0.
- **Cause:** Kept files were copied from a view of the start of the run, and the old tree was then removed whole.
- **Fix:** `OldTree` first records a fingerprint of each entry. Before the exchange it links what has changed since, or refuses if
  the source would replace that. After the exchange it removes only entries that are as recorded, each under a precondition, and
  moves the others into the new tree until the directory can be removed. The old tree's name holds its inode and latest change
  time, so after a kill the next run saves the files with a later modification time.
- **Cost:** Two more listings of the old tree, one request for each removed file, and up to 60 bytes of memory for each file.
- **Open:** after such a kill, a file that was moved into the old tree with an old modification time is still removed.
- **Test:** `tests/system/test_sync_concurrent_writes.py`.

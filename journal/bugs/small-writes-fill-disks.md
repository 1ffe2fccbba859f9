# Small writes took a disk's whole reserve (3.4)

- **Found by:** an independent tester (a model), area `disks`.
- **Symptom:** `rm` and then `cp` of small files took every master's disk to 0 bytes for good. So did plain small writes on a
  master with a smaller disk.
- **Cause:** A deletion lowers the usage at once and frees the disk later, and chunks that travel in the log had no other limit. A
  checkpoint waits for those chunks, and the release of space waits for a checkpoint.
- **Fix:** The capacity update also bounds the total of all embedded bytes, which no deletion or overwrite lowers (semantics 3). A
  node at its reserve treats embedded chunks as missing, a master only once a majority holds them without it, and fetches them
  when they fit. Without that proof a master stores them: a first
  version waited instead, which a second tester showed to block the deletions behind one small write.
  A disk that is already full releases
  space as in bug 3.23.
- **Cost:** A write just after a deletion may get `ENOSPC` until the space has returned. The bound needs `upgrade finalize`.
- **Test:** `EmbeddedSpaceTest` in the simulator, `regressions/core/test_rewrite_after_deletion_fills_disks.py`,
  `test_smaller_disk_never_frees_space.py` and `test_all_disks_exhausted.py`.

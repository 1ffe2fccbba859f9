# A master that returned with a nearly full disk never caught up (3.23)

- **Found by:** an independent tester (a model), area `suspects`.
- **Symptom:** It waited for disk space for ever, although the data that filled its disk had been deleted meanwhile.
- **Cause:** Chunks were released only after a checkpoint without them, and the checkpoint of the resync needed their space.
- **Fix:** While its disk cannot take a checkpoint, a node asks a live peer with the same history for the garbage in each of its
  segments, and releases that at once.
- **Cost:** One request for each segment, repeated while the disk stays full. `--offline` cannot read the deleted files from that
  node any more. A peer of release 0.2.0 does not answer.
- **Test:** `regressions/core/test_full_disk_blocks_resync.py`.

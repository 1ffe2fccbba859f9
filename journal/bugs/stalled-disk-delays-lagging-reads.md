# One stalled disk delayed lagging reads by seconds (3.19)

- **Found by:** an independent tester (a model), area `disks`.
- **Symptom:** While the disk of a cache's upstream stalled, reads took 4 to 12 s each, and some failed.
- **Cause:** The node kept applying and answering from cached pages, so neither its followers nor its clients left it.
- **Fix:** The disk layer times its unfinished operations. A node whose reads have made no progress for 2 s refuses queries, and reports a
  route that is not live.
- **Cost:** Such a node also refuses the queries that it could answer from memory. The simulated disk reports no delays.
- **Test:** `regressions/core/test_stalled_disk_delays_lagging_reads.py`.

# Busy disks counted as stalled (busy_disks_refuse_queries)

- **Found by:** an independent tester (a model), area `core`.
- **Symptom:** On disks of 10 MiB/s, a `scrub` delayed cached lookups by up to 6 s. Readers that saturated every disk got `EIO`.
- **Cause:** The fix of 3.19 took any read that had waited 2 s for a stall, also behind a queue that kept moving. Besides, a master hedged
  each slow local read to its peers without a budget, which tripled the work of the disks.
- **Fix:** The time counts from when the previous oldest read finished. Only the oldest counts, because reads from the page cache also
  finish on a stalled disk. While its own read runs, a node has at most 2 MiB of hedges in flight to each peer, and drops those that wait
  once it has the chunk. With 96 reads in flight, the disks now read 1.3 GiB for 1,450 reads of 1 MiB, instead of 2.1 GiB for about 600.
- **Cost:** A node with a stalled disk fetches at most 2 MiB from each peer in one round trip.
- **Later:** A chunk read still failed once the queue of a disk exceeded the client's `timeout`. Nodes now [report a queue that moves](../progress-timeouts.md).
- **Tests:** `ChunkReads.HedgesFewReadsToPeersWhoseDisksAreAsSlow` and `regressions/core/test_busy_disks_refuse_queries.py`.

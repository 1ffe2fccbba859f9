# Busy disks counted as stalled (busy_disks_refuse_queries)

- **Found by:** an independent tester (a model), area `core`.
- **Symptom:** On disks of 10 MiB/s, a `scrub` delayed cached lookups by up to 6 s. Readers that saturated every disk got `EIO`.
- **Cause:** The fix of 3.19 took any read that had waited 2 s for a stall, also behind a queue that kept moving. Besides, a master hedges
  each slow local read to its peers without a budget, which tripled the work of the disks.
- **Fix:** Partial. The time counts from when the previous oldest read finished. Only the oldest counts, because reads from the page cache also
  finish on a stalled disk.
- **Cost:** None.
- **Open:** The hedges have no budget, so readers that saturate all disks can still time out.
- **Test:** `regressions/core/test_busy_disks_refuse_queries.py`. Its case `readers` is expected to fail.

# `scrub` never finished on a node with a full disk

- **Found by** an independent tester (a model), area `core`.
- **Symptom.** A master or slave whose disk was smaller than the data printed "running: ... 0 chunks" until the command was killed. 0.2.0 does too.
- **Cause.** The scrub waited without a limit for backfill, and for its own repairs. Both wait for disk space.
- **Fix.** Each of those waits ends once the pending writes have not fitted for 5 s. The scrub then reads the remaining chunks without fetching any,
  and fails with the count and size of those that are missing or damaged. A repair that has begun continues when there is space.
- **Cost.** A scrub fails on a disk that is full for more than 5 s, even if space returns later. Run it again then.
- **Test.** `regressions/core/test_scrub_waits_for_full_disk.py`.

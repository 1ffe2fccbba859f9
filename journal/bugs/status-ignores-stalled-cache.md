# `status` said Healthy while a cache's disk was stalled (remainder of 2.19)

- **Found by** an independent tester (a model), area `operator`.
- **Symptom.** After 20 s of a total stall of a cache's disk under load, `status` said Healthy and `disk_stall_seconds` was 0. Fetches still succeeded.
- **Cause.** A cache's durable writes begin by creating a file, which syncs its directory. `LocalDisk` timed the operations on open files, but not the
  creation, removal or rename of a file.
- **Fix.** It times those too, on every node.
- **Cost.** One queue entry for each such operation.
- **Test.** `regressions/core/test_status_ignores_stalled_cache.py`.

# What the tests exempt

A review of the history up to 0.2.0 found sixteen places where a test had been relaxed, or leaves something out. This is their state in 0.3.0, from
reading. K68 was restored, and K62 narrowed. Most of the others cover a [known issue](../README.md#known-issues), and can become strict only with its fix.

| ID | Where | What is exempt | State |
| --- | --- | --- | --- |
| K59 | `dentry_model.cc` | A host with anonymous threads has no delay before a revalidation, since the model lacks aliases | Unchanged. Such callers now need `--weak-coherence`, under which the bug remains |
| K60 | `OpenFileWorkload::remove_faults` | Long starvation ends before the progress check | Unchanged. A starved caller [still blocks writers](bugs/starved-thread-blocks-writers.md), which has an expected failure |
| K61 | `is_within_promises`, `is_inflation_prevented` | Reads on an unfenced mount during a pause or a lapse, and for 100 ms after it | Unchanged. Such a strict mount is now refused by default, and [the bug](bugs/paused-daemon-stale-sendfile.md) has an expected failure |
| K62 | `open_file_workload.cc`, `path_workload.cc` | `EPERM`, `EINTR` and `SIGBUS` at any time; `ESTALE` on a lagging mount; any error of a path call in a run with faults | Those remain, since the daemon still ends some waits with such errors. Without faults, an anonymous caller's `ESTALE` is no longer accepted |
| K63 | `test_mount_faults.py` | `EIO`, `EROFS`, `EPERM` and `EFAULT` from any client at any time, and any latency | Unchanged. Without faults, the new `test_mount_mixed_load.py` allows no error and no call of over 5 s. Under faults, a starved machine causes the same errors |
| K64 | `file_checkers.py` | `sendfile`, `splice` and spliced copies count as one read for each page, and may return zeros beside a truncation or an append | Unchanged. [That bug](bugs/sendfile-overlaps-change.md) is open, and has an expected failure |
| K65 | `test_mount_faults.py` | No pause of a daemon together with its supervisor, and no fault of the unfenced mount. No recorded run with `--hard`, `--writeback`, locks or the 32-bit ABI | Unchanged. The first two have the expected failure `test_paused_daemon_stale_sendfile.py`. The others have only directed tests |
| K66 | `tree_repair_test.cc` | A reply from a fork may arrive 200 µs after a refusal | Unchanged, and sound: that is the simulated network's jitter |
| K67 | `test_mount_supervisor.py`, `test_mount_lapsed_leases.py` | A dead daemon's handle may fail with `EPERM` instead of `EIO` | Unchanged. A verdict of the fence can only be `EPERM` |
| K68 | `test_mount_mappings.py`, `test_mount_kernel_cache.py` | Three race tests had lost rounds | Restored: from 40 to 300, and from 100 and 150 to 200 |
| K69 | `scripts/test kernels` | Only the mount's tests run on Linux 6.1 and 6.12, and CI runs none of them there | The stage gained `regressions/kernels`. The other regression tests run only on the host's kernel |
| K70 | `scripts/check-planted-bugs` | Recorded tests missed four planted bugs, and the power-loss test passes without the log's flush | Not tried again. No planted bug was added for the fixes of 0.3.0 |
| K71 | `model`, `tests/fuzz` | No finished Spin run of a forgotten vote with five masters. No fuzzing of consensus beyond decoding, or of pages that contradict each other | Unchanged |
| K72 | Runs on separate machines | Up to 0.15 s of clock uncertainty, and offsets that were fitted afterwards | Not repeated. The tests on one machine share a clock |
| K73 | `test_mount_caching.py`, `direct_path_test.cc`, `view_test.cc` and others | Limits of cost were raised | Unchanged. None guards a promise, and the fixed limit of the first depended on the machine's speed |
| K74 | `tsan_suppressions.txt` | Races in `open_and_splice` and `isolate_descriptors` | Unchanged. Those threads still have their own descriptor table |

## Changes to existing tests in 0.3.0

A model that had written none of these changes reviewed them.

| Test | Change | Verdict |
| --- | --- | --- |
| `test_mount_faults.py` | After the faults, the load continues for up to 60 s for each mount, until each kind of call has succeeded five times | As strict. The calls are drawn at random, and a slow machine drew a rare one only four times |
| `path_workload.cc` | Writable mounts have no grants | Right, since the product has none there either. But it left `KernelCacheTest` without any grants, so that test now also runs read-only mounts. They showed [a race](bugs/late-listing-keeps-attributes.md) |
| `prefetch_test.cc` | A pause after the first four reads | The same limit, but no read races the first lease. That race made the count depend on the seed, in 0.2.0 too |
| `test_mount_kernel_cache.py` | Without the fence, `umount` is repeated for 5 s | As strict. The daemon holds its mount point until it has started |
| The two Samba cases `outage` | They mount with `--hard` | Weaker, since no call times out any more. The cases `outage_without_hard` have the original trigger, and are expected to fail |

## Lookups of a writer whose feed is slow

`AWriterDoesNotWaitForTheFeedAfterEachChange` allowed 3 of 200 lookups over 5 ms while the read node got its feed in bursts. The mount achieved that by moving its watches to a master, which
[overloaded the masters](fleet-collapse.md) of a large fleet and was removed. The replacement checks that no watch reaches a master, and allows each lookup one burst, 40 ms. An independent review
judged it weaker. The old limit needs a view that can show an own change before its node has it.

## The seed of a refused file lease

`RefusedFileLease` replays seed 206847. The strict clients of read nodes and the workload of windows have changed what that seed does, so it probably no longer reaches its bug. It needs a directed test.

## Tests that windows, matching and the shared feed have changed

A model that had written none of these changes read them, and judged them weaker or in need of another review.

| Test | Change |
| --- | --- |
| `PausedNodeIsRemovedAndRegistersAgain` | It waits 500 ms before the pause |
| `test_rename_whose_lookups_span_a_daemon_restart_has_an_effect` | It mounts a master, since a window answers the lookup that it must hold. No test has its case with windows |
| `RandomFaults` | Eight of its 96 seeds run other simulations, and the rest have two more workloads |
| `QueryDoesNotWaitForTheBacklogOfAnOutage` | Another workload |
| `TwoWritersShareAClaim` | At most 3 waits instead of exactly 2 |
| `DeletingATreeWaitsOnlyAFewTimes` | Claims may last 75 s instead of 4, since an unwatched one is now kept for a minute |
| `MasterEgressDoesNotGrowWithCaches` | An upper bound instead of equality, and further checks |
| `LeaseCheckTest` | Only handles that can write, since a window covers the others |
| `WriteOverloadTest` | It avoids matching |

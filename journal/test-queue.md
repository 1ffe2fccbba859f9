# One queue for the system tests

CI took 37 minutes with a warm compiler cache, 30 of them in two pytest stages with one worker for every four cores and nothing beside them.
The tests also shared one filesystem, and those that pin processes all chose the machine's highest core.

## What the tests cost

One run of 1,393 tests, with an unprofiled build, 32 at a time on 32 cores, beside compilers and other tests at a load average of up to 430.
It took 12 minutes and 10,900 s of CPU time. The durations are therefore longer than on an idle machine.

| Reserved cores | Tests | Duration, s | CPU time, s |
| --- | --- | --- | --- |
| 0.5 | 545 | 5,683 | 1,037 |
| 1 | 638 | 8,147 | 3,984 |
| 2 | 121 | 4,416 | 4,097 |
| 4, for their CPU time | 9 | 463 | 690 |
| 4, because they select cores | 80 | 1,417 | 1,102 |

Of three more tests, one found broken links in the package, and two long ones were killed to end the run.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| How a test starts | A fork of the pytest process that collected it | pytest-xdist, whose workers keep their cores and namespaces. A new pytest for each test, which repeats the imports |
| Cores | Groups of four, in which each test reserves three times its average use | One pool for the light tests, whose size would have to follow the mix |
| Order | Larger reservations first, then longest first. A test never waits for a group to drain | Longest first alone, under which a test that needs a whole group starves or idles it |
| Tests that select cores | Detected while their cost is recorded | Markers, which new tests would lack |
| A test without a record | A whole group, and an early start | An average cost, which is wrong for just the tests that matter |
| Filesystem | ext4 without a journal in a sparse image on the disk, so that each fsync flushes the disk | An image in memory, which hides the latency of flushes from the fault tests |
| Compilers | Cores of their own, by affinity | `nice`, which has no effect between sessions under `sched_autogroup_enabled` |

The image costs latency on a busy machine, where the loop device's kernel thread waits for a core. At a load average of 110, five processes that each
overwrote 4 KiB and called `fdatasync` took 1.3 to 2.1 ms for a call on the disk's own filesystem, 5.5 to 9.0 ms in an image, and 2.5 to 5.2 ms in an image
with direct I/O, which the queue therefore uses. An earlier test with one process had shown no such gain. Without direct I/O, the test of crossing renames took 113 s
in an image and 49 s outside, and Samba's 20,000 creates took 410 s of their 600 s timeout. So the longest such tests are marked `fsync_bound`, and get no image.

## The first full run

With the optimized build on 20 cores, beside cold builds on four more and a busy rest of the machine, 1,531 tests took 17.8 minutes. That is more than the
estimate of 16. 64 of them had no record, and so took a whole group each. One failed: it measured a copy by the free blocks, which also follow the capacity.

## Headroom

With a factor of 1.5, the queue took 15 minutes on 24 cores, at a load average of 150 to 200. Each of three runs failed one other test. In one of them a mount took 8 s to create eight
files, so a fault began before its load was complete. The costs had been recorded under load, which lengthens the durations and so understates each test's use. The factor is now 3. By the recorded costs, that lengthens the
queue to about 25 minutes; no whole run has measured it.

## Expected failures

With `QUORUMFS_BINARY=/bin/false`, 113 of 117 known issues counted as expected failures. Now only `WrongBehavior` does, and none counts.
Twenty-four cases must fail. Each failed in all of 16 runs under load, and has no sleep that decides its result.
Two other short cases passed once in five runs: `test_starved_thread_blocks_writers` and `test_samba_rename_overwrites`.

## Not done

The regression tests keep their own `Cluster` and `run_command`. They return a status after a timeout where the system tests raise, and their cases rely
on a supervisor instead of a teardown. The two harnesses share the namespaces, scratch directories, routing, polling and `WrongBehavior`.

# Fault tests with real processes

## Problem

The promises hold at the system call, but the model and the simulator have no kernel, TCP or filesystem.

## Choices

- One search checks strict reads, lagging reads and snapshots. A lagging read is a strict read whose
  start is moved back to the newest change that its client has seen. A snapshot read takes the interval
  of the snapshot's creation. Reading txids would be simpler, but would trust the system under test.
- Disks are ext4 images. Freezing one stalls writes, and the shutdown ioctl without a log flush gives
  both EIO and the loss of unsynced writes, with no hook in the product.
- The test runs in the router's namespace, so it can read every node's status during any partition.

## What the tests found

| Failure | Cause |
| --- | --- |
| Two renames of one name both succeeded | See [mount-rename-race.md](mount-rename-race.md). |
| A lagging listing mixed two transactions after a failover | It continued on the newest txid. |
| `ENOSPC` with two of five disks full | The capacity was the third largest among the masters that answered, and one that was measuring its disk did not answer. |
| `EIO` instead of `EROFS` without a quorum | A failed lookup hid the refusal. A chunk was also flushed before it was refused, which could miss the client's timeout. |
| `scrub` failed 6 s after a 30 s partition had healed | Three peers did not answer digest requests. TCP back-off is the inferred cause: nothing replaced those connections. |
| 20 s of `EIO`, and expired sessions, after three masters were replaced in 7 s and the other two killed | Probes had become pings, so clients fetched the topology only every 5 to 10 s and knew none of the new masters. A shorter interval would only narrow the gap. Each mutation's reply now carries the membership epoch. |

The planted histories also found a bug in the checker: an operation whose interval was empty ended the
search as if it had succeeded.

## Failures of the harness

**Workers shared the mount table.** One CI run failed in the system stage, and the end of its log did
not name the test; `scripts/test` now repeats failures in its summary. A rerun failed in `fusermount3 -u`
with `EBUSY`, on a mount that its test no longer used. Wrong guess: `mkfs.ext4`, which reads the mount
table but stats only the sources. A FUSE filesystem that logged its callers showed that `smbd` stats
every mount point when a client connects. That takes 10 s on a mount without a quorum, and `smbclient`
times out after 20 s. Beside three fault tests, a Samba test failed after 22 s and then passed after
19 s. With a mount namespace per worker it took 4.8 and 4.2 s. That this was the failure in CI is an
inference. The `link` stressor of `stress-ng` also visits every mount point.

**A recorder ignored SIGTERM.** Python runs signal handlers only in the main thread, which waited with
no timeout. The thread that creates snapshots changes its signal mask around each `vfork`, so it can
dequeue the signal first. A program reduced to those two threads hung in 16 of 300 runs, and in none
of 300 with the recorder's present polling loop.

**The memory test compared peaks with a partly filled cache.** It allows 4 MiB of growth after its first
pass, and one run on a busy machine grew by 3.6 MiB. The entry cache holds up to 17 MiB, but a client
leases no entries while recalls are frequent, so its size depends on where the writer is. The listing
before the writer starts now also calls `stat`, which fills the cache. The limits are unchanged, and the
next complete run had a peak of 44.3 MiB after each of the three passes.

## ENOSPC in the simulator

The simulator accepted `ENOSPC` during any fault, so it could not have found the third failure of the
table. `CapacityModel` now accepts it only after a majority of the masters may have measured a full
disk, and only until a majority with space has served under a sequencer for 1.5 s.

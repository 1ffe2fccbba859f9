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

The planted histories also found a bug in the checker: an operation whose interval was empty ended the
search as if it had succeeded.

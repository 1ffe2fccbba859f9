# Backfill beside clients

## Problem

Backfill of 0.3.0 ran at half to a tenth of the disk's rate once any client wrote, and a slave that had fallen behind at 540 MB/s never caught up.

| Cause | Change |
| --- | --- |
| After each batch it paused for twice the batch's time if the node had seen any chunk request | A limit on the bytes in progress, which follows the clients' latency |
| New chunks waited for the running diff, overflowed their queue, and so requested the next diff | The queue has a task of its own. The inventory keeps a set of txid ranges, and only the gaps between them need a diff |
| No segment got a stamp during a diff, and only 56,000 pushes were remembered, so a master read them all again | Pushes are remembered as ranges. A segment whose chunks were all born after the gap gets its stamps at once |
| Each missing chunk was first read from the local file, where it is a hole | No read if the file is absent or this process has created it |
| Scattered chunks were read and written one at a time | One read covers short gaps, and eight operations of a batch overlap |
| Listing, probing and fetching a page took turns | Two pages overlap |
| The backlog omitted the births after an overflow, and kept deleted chunks | Each gap is measured when it occurs, and deletions lower its segments' parts |

## Pacing

| Option | Verdict |
| --- | --- |
| Pauses whose length follows the latency | Rejected by reasoning. Each burst still delays the requests that meet it, so the p99 stays |
| A fixed latency target | Rejected by reasoning. A quiet commit takes 0.4 ms on one cluster and 17 ms on another, and overload would stop backfill |
| The delay of the node's own disk | Misses the source's disk, and a log on the same device |
| **A limit on the bytes in progress, against a measured baseline** | Chosen |

The baseline is the mean latency at the lowest limit. It is measured every 10 s of wall time, so that the nodes of one scrub measure together, and whenever the
limit has fallen that far. So latency with another cause raises the baseline and does not stop backfill. A p99 needs more requests than an interval has, which is why the mean is used.

`BackgroundPacing` models a device of 1 GB/s and clients with a quiet latency of 4 ms. Without the limit, they would wait for 32 ms.

| Tolerated mean | Use of the device | The clients' p99 |
| --- | --- | --- |
| 1.5 times the baseline, plus 0.5 ms | Over 80% | Up to 8.1 ms, which misses the aim of twice |
| 1.35 times, plus 0.5 ms | 97 to 99% | 7.1 to 7.2 ms |

With a quiet latency under 1 ms, those 0.5 ms and one chunk of 1 MiB in the queue alone more than double it.

## A wrong first design

Gaps that waited for their turn were merged into one. The merged range then included the queue round between them, and claimed its chunks while they were
still in transit. Each gap now has its own round.

## Real processes

`scripts/benchmark recovery`, one run each of builds without the profile, on four cores of a machine with a load average of 35 to 60. Source and target share a disk with other jobs, whose copy rate
varied from 390 to 815 MB/s. The times include the slave's start and its resync. A client creates 1,000 files per second.

| Data | Before, MB/s | After, MB/s |
| --- | --- | --- |
| 3 GB in chunks of 1 MiB | 165 | 480 |
| 0.4 GB in chunks of 8 kB, of which as many were deleted | 55 | 98 |

The client's quiet p99 varied from 10 to 114 ms, so these runs show nothing about latency.

On tmpfs, whose copy rate was 1,418 MB/s, 0.3 GB of those scattered chunks took 3.2 s with the start, or 94 MB/s. That **misses** the aim of half the limit, and was not profiled. A slave that had missed 0.3 GB
was complete after 3.3 s, beside writes of 78 MB/s.

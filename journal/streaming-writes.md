# Streaming writes, and small writes beside them

## Problem

Writes of 1 MiB through a mount gave 63 MB/s with one thread and 354 MB/s with 64, less than every peer. The
headline with full-size files missed its p99 at 1,000 ops/s.

Unless stated, figures are three runs on an otherwise idle 32-core virtual machine, whose one virtio disk holds
all copies. Streaming runs last about 1 s and have five masters and no slave.

## Roofline

| `dd` with direct I/O | Time for one block on each writer, ms | For five copies, MB/s |
| --- | --- | --- |
| One writer, 1 MiB, `dsync`, sparse file | 0.9, 1.0, 1.1 | |
| Five writers, the same | 3.3, 3.5, 3.6 | 290 to 319 |
| Five writers, overwriting | 2.3, 2.7, 2.7 | 382 to 447 |
| Five writers, sparse, one flush at the end | 2.1, 3.2, 2.5 | 332 to 510 |
| Five writers, 64 KiB, `dsync` | 0.9, 0.8, 0.8 | |

Many writers were thus already at the disk's limit. One writer waits 3.4 ms for the disk and 0.55 ms for the
commit, so it cannot exceed 265 MB/s here even with free TLS and FUSE. More needs a `write` that returns before
it is durable.

The median times between trace points of one write, on tmpfs and a busy machine, before any change:

| Step | ms | Now |
| --- | --- | --- |
| Client: compression attempt, copy, checksums | 0.6 | |
| TLS to the master | 1.6 | |
| Hand-off, validation, hand-off | 0.8 | The validation overlaps the transfer |
| TLS to the second fastest peer, hand-off | 1.9 | |
| Verification, copy to aligned memory | 1.3 | No copy; the verification overlaps the write |
| Write to tmpfs | 1.1 | |
| Flush, acknowledgement | 0.8 | |

With 16 writers on tmpfs the masters spent 24% of their CPU time in tmpfs, 22% in the kernel on the TLS threads,
21% in AES-GCM and 8% in `memmove`. At about 20 ms per MiB for all five, 1.5 GB/s needs 29 cores and the client's.

## Variants

Commit `5be28a1`, reverted by the next one, selects each by environment variable. Four mounts, on a new cluster.

| Variant | One writer, MB/s | 64 writers | Verdict |
| --- | --- | --- | --- |
| None | 80, 106, 97 | 371, 424, 370 | |
| `RWF_DSYNC` instead of a shared flush | 87, 120, 83 | 406, 436, 413 | Within the range of nine unchanged runs, 353 to 427, but for one |
| `fallocate` for each segment | 90, 101, 85 | 357, 456, 379 | No gain |
| jemalloc with `thp:always` | 100, 118, 110 | 461, 465, 390 | Gains 13%. Not adopted: it also applies to mounts, and its cost in resident memory is not measured |
| New chunks skip the memory cache | 95, 112, 101 | 316, 394, 347 | No gain |
| Four concurrent mutations of 256 KiB | 91, 111, 108 | 317, 372, 312 | Not atomic, and four times the records |
| Disk writes in pieces of 260 KiB, two at a time | 73, 97, 97 | 234, 271, 270 | Costs a third |

The split into four mutations estimates what cut-through forwarding could gain. The guess was 30%; at 11% it
was not built.

## No copy, and verification beside the write

A large frame states the offset at which its payload becomes aligned, so a master writes the receive buffer
itself. On another machine than the table above, with the single writer after the 64:

| | Before | After |
| --- | --- | --- |
| One writer through a mount, MB/s | 112, 129, 137 | 139, 132, 133 |
| 64 writers through four mounts | 430, 446, 467 | 430, 451, 444 |
| Cores per master at that rate | 2.2, 2.2, 2.2 | 2.1, 2.0, 2.1 |
| 32 library writers on tmpfs, new cluster | 621, 903, 926 | 905, 993, 967 |
| The same again, at 4.3 to 4.7 cores per master | 512, 1,061, 1,090 | 955, 1,199, 1,179 |

That is about 10% when the CPU is the limit, and nothing certain on the disk. The first run before the change
also paid for touching the virtual machine's memory.

## fsload

fsload's rate at 64 threads seemed to fall from 418-454 MB/s at `fe2cdd9` to 376-405. That did not reproduce, but the
disk was shared with other work, and the noise exceeded the difference. In MiB/s, alternating:

| Build | One thread | 64 threads |
| --- | --- | --- |
| `fe2cdd9` | 32, 41, 34 | 209, 168, 148 |
| With [change summaries](change-summaries.md) | 39, 28, 27 | 200, 220, 162 |

Both builds make more than two mutations for each `write` of 1 MiB. fsload's buffer is not aligned to a page, so it
spans 257 pages. `fs.fuse.max_pages_limit` is 256, and the kernel sends two WRITEs in turn. Alternating on one mount,
an aligned buffer took 1.0 mutations and gave 37, 58 and 57 MB/s; an offset of 16 bytes took 2.0 and gave 39, 43 and 49.

## The headline with full-size files

**The run was too short.** Two takeovers of about 50 ms delay 0.7% of the mutations of a 12 s run by more than
10 ms, which is most of what a p99 allows. On tmpfs and a busy machine such a run had a p99 of 12 ms, although
only 9 of its 120 intervals of 100 ms held any operation over 10 ms.

**The rest is the shared disk.** One transfer of 4 MiB is 24 MiB for the device, or about 12 ms, and a small
write waits behind it for its data, its flush and the log. The table has the p99 of mutations in ms, without faults.

| Variant | 3,000 ops/s for 4 s | 1,500 ops/s for 8 s |
| --- | --- | --- |
| None | 35.3, 14.5, 22.3 | 9.3, 11.7, 10.0 |
| `RWF_DSYNC` | 22.5, 16.9, 37.9 | |
| Pieces of 260 KiB, two at a time | 17.7, 14.7, 16.3 | |
| One at a time, with `thp:always` | 17.2, 12.9, 15.1 | |
| No copy | | 9.7, 8.3, 10.4 |
| Also two whole chunks at a time per segment, and separate connections for small chunks (`64bed2a`) | | 10.8, 10.5, 9.7 |

Small pieces seemed to help, but cost a third of the bandwidth. Commit `a797fe2` therefore used them only while
small writes were arriving and at most 10 MiB of large ones waited. At 1,500 ops/s for 8 s, on a third machine:

| | p99 of mutations, ms | MB/s that the run wrote | One streaming writer, MB/s | 64 writers |
| --- | --- | --- | --- | --- |
| Its parent | 7.2, 13.4, 9.7 | 46, 84, 67 | 135, 134, 131 | 433, 435, 484 |
| Pacing | 6.9, 8.3, 11.8 | 51, 61, 73 | 125, 136, 122 | 453, 477, 467 |

In all six runs the p99 rises with the bytes that the seed happened to draw, whatever the variant. Both commits
were reverted. With six copies on this disk the p99 passes 10 ms at 60 to 70 MB/s of writes.

## On tmpfs, after pacing and the store window

`scripts/benchmark stream_write --scratch-directory /dev/shm 32 32` on an idle 32-core machine, alternately. Each cell has the two runs of each new cluster. The very first
cluster paid for touching the machine's memory.

| Build | MB/s | Cores per master |
| --- | --- | --- |
| `f4a1cbb` | 1,320, 1,168; 1,307, 1,164; 1,112, 1,119 | 3.7 to 4.2 |
| With the [store window](peak-on-separate-machines.md#large-writes-collapsed) | 761, 744; 1,273, 1,174; 1,324, 1,190; 1,277, 1,221 | 4.9 at first, then 3.9 to 4.2 |

**The aim of 1.5 GB/s at three cores is missed.** Of the busy samples, 36% are the kernel's writes to tmpfs, 19% its sockets, 19% the cipher and 5% copies in the TLS threads. The product's
own event loops have 2%. A disk with direct I/O would not pay the first part.

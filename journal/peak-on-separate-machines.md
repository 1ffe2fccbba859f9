# The peak on separate machines

Five 8-core masters in three sites, four 4-core caches and 50 clients with two cores, with CUBIC and a round trip of about 2 ms through tunnels. Each client sends 700 operations/s
through a strict mount and 300 through a lagging one, with `--files 20000 --size-divisor 1000`. Every second lagging mount is writable, so 25% of all operations are mutations.
In `farm`, five strict mounts use one output directory, which takes about 150 name changes per second.

A p99 is that of the median strict mount, unless stated. The *steal* is the number of cores that the host withheld from the median master. It took up to 3 cores from one master and 1.1 from
one client, whose mounts then had a p99 of 0.1 to 1.4 s without any fault.

## All clients moved to the sequencer

At `f4a1cbb` the median mutation took 20 to 29 ms, although no loop was saturated. The sequencer took 94% of all mutations, on the direct path, and about 28,000 packets per second in
each direction. A plain socket's round trip to its machine took 8 to 16 ms, and 2 to 5 ms to the other masters.

Each client was right to choose the direct path, because the ordinary one passes the same queue. The sequencer sent clients away only by the utilization of its loop.
The first idea was a budget of direct commands. One run each, in this order, with 17,000 commands per second in all:

| Direct commands per second | `studio`: mutation p50, p99, read p99, ms | `farm` | One output directory: mutation p99 |
| --- | --- | --- | --- |
| None | 8.9, 26, 14 | 5.8, 16, 7 | 172 |
| 2,000 | 9.9, 30, 13 | 9.7, 30, 11 | 3,146 |
| 5,000 | 23, 73, 22 | 14, 49, 12 | 9,272 |
| No limit | 20, 60, 27 | 13, 40, 13 | 6,914 |

Even a small share cost more than it gained. So the path now closes gradually between 4,000 and 8,000 commands per second. These bounds suit this network; one without tunnels carries more packets.

Later runs with that rule had the history recorders beside them, and more steal:

| Steal | `studio`: mutation p50, p99, read p99 | Steal | `farm` | One output directory: mutation p99 |
| --- | --- | --- | --- | --- |
| 1.8 | 32, 146, 51 | 1.1 | 14, 47, 20 | 7,864 |
| 1.0 | 14, 42, 19 | 1.0 | 12, 48, 13 | 5,111 |
| 0.6 | 13, 41, 21 | 0.4 | 6.1, 24, 11 | 2,261 |

The aims of 40 and 15 ms thus hold only in the better runs. **They are missed with 150 name changes per second in one directory.** The kernel's lock allows one change for each commit, so that rate
needs a commit of well under 6.7 ms, and the backlog grows without limit above it. With `--size-divisor 16`, which writes 115 MB/s, `studio` at `f4a1cbb` had 36, 348 and 135 ms.

## The ceiling

| Offered operations/s | Completed | Mutation p99 | Read p99 |
| --- | --- | --- | --- |
| 90,000 | 89,900 | 49 | 27 |
| 120,000 | 119,400 | 60 | 32 |
| 150,000 | 146,900, without one mount that fell far behind | 71 | 38 |

The masters' loops were then 75% busy. On a client at 120,000, 38% of the samples of the daemons and the load generator were in the kernel's wake-ups and context switches.

## Faults

The sequencer is paused, a site's disks are limited to 10 operations/s, a site with two masters is cut off, two masters lose power, and a cache is cut off.

| Load | Slowest operation, ms |
| --- | --- |
| `studio` | 276 at a fault. Up to 554 on single clients at other times, and 362 after the cache returned |
| `studio`, with the next section's change | 710. Outside two clients with much steal, 481. Seven clients passed 300 |
| `farm`, without the five overloaded mounts | 733 on one client when the site was cut off, and otherwise 418 |
| 40 caches and 1,800 library sessions | 334 |
| 40 caches and 5,000 library sessions | 445 |
| 1,800 strict library sessions; only the site and the power | 493 |
| 5,000 strict library sessions; the same | 2,716. This was not profiled |

Through mounts, at most three of the 50 clients passed 300 ms in any one second. No operation failed, but 22,959 arrivals on the five overloaded mounts never started.

Twenty mounts recorded about 395,000 calls in nine runs, most of them with faults, and the checker found no violation. One run first showed 56. Its clocks had drifted 103 ms apart, where
the check allowed 50. With the measured offsets and an allowance of 5 ms it had none.

**One `rename` through io_uring on a writable lagging mount took 22 s,** and then returned a correct `ENOENT`. It began before any fault, the mount answered other calls meanwhile, and its cause was not found.

### A cache that returns

A query waited for up to 1 s while the feed advanced, so that an overloaded cache does not pass its load on. A cache that had been cut off for 6 s needed longer to catch up than its clients stayed
away. Until it has caught up from an outage, it now refuses such a query after 40 ms. The delay did not recur in the two later runs through mounts.

## Large writes collapsed

Ten clients alone streamed 250 MB/s. With 200 MB/s offered beside the 50,000 operations/s, the streams **fell to nothing** in one run and to half in the other. Over 1,200 writes failed in each, and so did 26 and 3 writes
through mounts. No acknowledged write was lost.

A store waited for one of 24 MiB in progress, and that wait counted toward its timeout of 5 s. Once the backlog was that long, each store sent its four copies and failed at once. Those copies filled the peers' queues,
and clients added hedges and retries. These changes were measured only together:

- The wait counts only while no other store succeeds.
- The bytes in progress shrink until a store takes 200 ms, and a peer's queue shrinks with them. Chunks of up to 256 KiB have a window of their own.
- A store of over 400 ms reports congestion. The client then keeps its backlog, restarts its timeouts, and hedges no large write.

| Faults beside the streams | MB/s | Mutation p99 | Slowest small operation, ms | Failures |
| --- | --- | --- | --- | --- |
| Sequencer, disks, cache: before | Under 30 | 647 | 15,102 | Over 1,600 |
| The same now | 170 | 103 | 716 | None |
| Site, power: before | 102 | 1,679 | 14,584 | 1,288 |
| The same now, two runs | 170, 157 | 356, 371 | 1,276, 1,685 | None, until the first filled the volume |

**The aim of 500 ms is missed.** The offered rate exceeded what the network carried beside the other load, so the links were saturated, and more so with three masters.
Alone, the streams now made 307 MB/s in one run.

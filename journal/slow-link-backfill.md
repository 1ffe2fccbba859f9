# Backfill over a slow link

## Problem

Refilling a node over 20 Mbit/s sent 293 MB for 66 MB and never finished. Eight batches of 4 MiB were in flight, which is
13 s of that link. Each was hedged to the other sources after at most 2 s, and discarded by a timeout after 5 s.

## Options

| Option | Verdict |
| --- | --- |
| A longer timeout and no hedging | A frozen master would stall every slave for that timeout. The queue would still delay the log by 13 s |
| Hedging by the average latency | Small fetches teach a latency of 1 ms, and the next backlog is then hedged whole |
| **One estimate of the rate, for the window, the batch size, the hedge and the timeout** | Chosen |

A response gives a sample: the bytes that were in flight when it was requested, divided by its latency. Small fetches
underestimate the rate, which is the safe direction and acts as a slow start. The window is half a second of the rate, between
256 KiB and 32 MiB, and always admits two fetches, since one chunk can be larger than the window. The estimate is for the node and
not for each source, because the slow link is usually the node's own.

## Results

`SlowLink` in the simulator: 48 MiB in chunks of 1 MiB, four sources, a round trip of 40 ms.

| Link | Share of the link that carried needed bytes | Bytes received for each needed byte |
| --- | --- | --- |
| 2 Mbit/s | 90% | 1.10 |
| 20 Mbit/s | 99% | 1.0002 |
| 100 Mbit/s | 96% | 1.0002 |

The waste at 2 Mbit/s is 5 MiB, once: the first estimate is 4 MiB/s, so the first fetches are hedged. A lower first estimate would
delay the hedge around a frozen source by as much. A link that suddenly becomes much slower costs one window of hedges in the same way.

## Resuming

The old watermark moved only at the end of a round, so a restart at 87% read every local copy again. Now each fetched chunk raises its
segment's txid to just below the oldest chunk that remains, and the [stamps](segment-stamps.md) record that every 2 s. Batches take
turns to enter the window; otherwise all eight would finish together, and progress would move in steps of 32 MiB.

After a resync, the membership is unknown until the checkpoint. Backfill used to take that for "no source has it". It now waits.

## Sources with unequal links

Each fetch went to a random source, so the slowest link set the rate. It now goes to the source with the fewest bytes in flight. An empty master on the machines of
[bulk-pacing.md](bulk-pacing.md) took 4 GB at these rates, counted from its start. Four plain sockets into it carry 614 MB/s, and its disk 1,800.

| Source | Idle, MB/s | Beside 500 creates per second |
| --- | --- | --- |
| Random | 255, 246 | 224 |
| Least busy, in a build without the profile | 241, 330 | 386 |

The best run has 63% of the network's limit, which **misses** the aim of 80%. Why the idle runs were slower was not examined.

# Failover must not amplify an overload

## Problem

On 145 machines, slow caches moved their load to the masters ([scale.md](scale.md)). Each mechanism that hides one
stopped node adds load when all nodes are slow: probes, hedges, failover, refusals and changes of upstream.

## In the simulator

`tests/client/overload_test.cc` pauses two caches for 20 to 200 ms again and again. 24 clients fetch 16 chunks
each, which is 384 reads, or 10 clients send 10,000 queries. Each row adds to the one above.

| Change | Chunk reads: on masters, in all | Queries: on masters, in all |
| --- | --- | --- |
| None | 384, 384 | 9,682, 10,374 (closed loop) |
| A time budget for queries on masters; chunks only after an outage or half of the timeout | 328, 1,096 | 1,410, 13,259 |
| Read-ahead limited to 250 ms of measured throughput | 154, 922 | the same |
| A node that answered a probe late gets longer for the next | 202, 970 | 1,285, 10,680 |
| Failed: hedge a transfer after 2 s without progress | 265, 1,031 | the same |
| Instead: hedge it only after a large part of the timeout, ignore demotions, and let read-ahead fall to zero | 0, 422 | the same |

One hedge token per second looks small, but for 24 clients it exceeds what these caches deliver. The budget counts
time and not requests, because a busy client with a frozen cache needs thousands of requests for one second.

## On 146 machines

The load is that of [scale-runs.md](scale-runs.md), but one machine polled the others for the lag. Single runs. Each letter is another set of machines, so
compare only within it. The old client is `4a32a48`; on set A it was slow at 50,000 ops/s, but did not time out.

| Set | Change | 50,000 ops/s: queries on masters in 10 s; mutation p50; lag p99 | Fetch: errors; master reads per chunk |
| --- | --- | --- | --- |
| A | Old client | 49,956; 40 ms; 183 ms | 568; 929 |
| A | The changes above, and a ping instead of the whole topology as the probe | 15,181; 24 ms; 234 ms | 0; 81 |
| A | The feed's timeout follows its latency; caches space out their hedges | 21,445; 18 ms; 204 ms | 0; 47 |
| B | A query waits while the feed advances; a cache that is behind keeps its chunk reads | 58 and 147; 15 ms; 137 and 751 ms | 0; 7 and 1 |
| B | A cache pauses between the blocks of a save | 42 and 76; 22 and 24 ms; 79 and 100 ms | |
| B | Written ranges split at 6 KiB instead of 24 | 46 and 67; 19 and 18 ms; 109 and 76 ms | |
| C | `ad95f88`, empty caches | 102; 18 ms; 1,791 ms | 0; 4 |

- The third row cut the changes of upstream from 24 to 0 under `studio`, and from 162 to 25 in the fetch.
- Smaller ranges lowered a cache's median CPU use only from 60% to 58%.
- With 75,000 ops/s offered, the third row had 13,488 errors and a mutation p99 of 10 s. The fourth had 34 and
  125 ms, but it also has other work on the masters.
- The lag on set C had a median of 24 ms, and a p99 of 1.2 s even with no reads on the caches.
  [change-feed.md](change-feed.md#lag-on-a-busy-cache) has the three causes that were found later.
- The cost: the slowest operation during the faults rose from 173 to 296 ms, when a site was cut off.
- Pings carry no topology, so clients learned of replaced masters too late. `b856561` fixed that.

## Wrong guess: only read nodes amplify

On set B, 1,800 strict sessions at 50,000 ops/s timed out in two of four runs, with or without read nodes, and 5,000 at
30,000 ops/s fell to 5,000 ops/s with 12 takeovers when two masters were killed. A session that waited sent up to ten
probes per second, more than its requests. Now the interval doubles up to 1 s, and late probes delay both probes and hedges.

| Same masters, 50 client machines | Before | After |
| --- | --- | --- |
| 1,800 sessions at 50,000 ops/s: read p50, p99 | 26, 68 ms | 20, 49 ms |
| 5,000 sessions at 30,000 ops/s, two masters killed: slowest operation | 6.0 s | 0.9 s |

Handshakes took two cores of a surviving master in the last run. With 90,000 ops/s offered, the queues still
outgrow the timeout: 241,121 operations failed and 859,402 succeeded.

[admission-control.md](admission-control.md) has the cause and the fix of those timeouts.

Not tried: TLS session resumption, and evicting ranges that are written but not read. A light client's median still doubles beside a greedy one.

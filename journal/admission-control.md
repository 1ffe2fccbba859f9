# Where the backlog of an overload waits

## Problem

A master ran every request as soon as it had read it, up to 4,096 for each connection. Under overload
the backlog formed in the log and in the ready queue, which are first-in, first-out, so one build
machine set the latency of everyone. A connection at its limit was no longer read, and could miss its probes.

## Options

- Refuse with `overloaded` early. Not built: each retry costs the master CPU time and makes the client
  connect to more masters. Refusal remains only as the bound on memory.
- A window that follows the measured latency. Not built: under saturation the latency is
  proportional to the window, so the window would grow without limit.
- Chosen first: 512 queries and 512 mutations run on a node. The others wait and are admitted round-robin by
  connection. A connection with no running request never waits, and neither do heartbeats and lease
  releases. A client sends at most 1,024 queries and 1,024 mutations at once, and spreads them over the
  masters when one has 16 of its calls in progress.

The cost is a limit of 512 mutations per commit latency on each master: 100,000/s at 5 ms, but 10,000/s at 50 ms.

## Numbers

`scripts/benchmark clients` with 20,000 files on tmpfs, on 16 cores of a machine whose other 16 were
overloaded. Single runs of 3 to 6 s, so only large differences mean anything.

| One client at 200 ops/s beside one with 16,384 in flight | Reads p50, p99 | Mutations p50, p99 | Busy client |
| --- | --- | --- | --- |
| Without the busy client | 1.0, 2.0 ms | 1.6, 2.7 ms | |
| Before | 21, 166 ms | 20, 172 ms | 33,600 ops/s |
| Queue, client limit and spreading | 16, 50 ms | 16, 35 ms | 39,500 ops/s |
| The same, later, with a faster tree | 15, 96 ms | 14, 113 ms | 54,600 ops/s |

The three parts were not measured separately, and the last row shows how noisy the p99 is. The median
hardly moved: the busy client's 1,024 mutations are still ahead in the log.

With 1,800 sessions, a closed loop gave 37,500 ops/s and an open loop at twice that rate 38,100, with no
error. A master then held 339 MiB beside its page cache.

## Timeouts from a healthy cluster

On separate machines, a fifth of the operations then timed out in overload ([read-overload.md](read-overload.md)).
The run above could not show that: `bench` had one limit and one queue for all sessions of a thread, so the backlog
stayed in the load generator, ahead of the light sessions. Now each session has its own.

Unless stated, the figures below are single runs of five masters and 1,800 sessions on one shared 32-core machine.
The same closed loop gave 87,000 to 125,000 ops/s there, so differences in goodput of under a third prove little.

With 200,000 ops/s offered and `--concurrency 800000`, goodput fell to 63,000, and 39,604 operations failed, all of the busier half.
Their requests waited in the admission queues, which held 33,000 queries on each master, and not in the log. About
100 sessions exceed their share of some 300 ops/s, and each had 1,024 calls in flight. The masters served copies
whose callers had given up, and refused others until their timeout. With the default concurrency nothing failed.

| Change, each on top of the previous | Evidence |
| --- | --- |
| A client window that follows congestion marks | Waiting queries per master fall from 33,000 to about 1,000, and failures to 0. In `tests/simulation/overload_test.cc`, 6,265 of 17,600 callers fail without the marks |
| An admission limit that follows the duration of loop iterations | Light p50 falls from 43 to 54 ms to 9 ms; p99 stays at 110 to 810 ms |
| Start-time fair queueing instead of round-robin | Light p99 47 ms. A light session's second request no longer waits for a whole round |
| The limit falls only if 2% of the requests are sequential | Restores `bench create`, see below |
| Refusal beyond a connection's part of the queue; a refused call waits in the window again | 1,000 refused calls send under 1,200 requests in 1 s instead of 25,079 (simulator only) |

With all of them, the failing run gave 75,000 ops/s and no failure. Light p50 and p99 fell from 713 ms and 6.8 s to 13 and 46 ms.

The mark is explicit, because latency alone does not tell a queue from a cache miss, a large write or a distant site.
For the same reason, the node's limit follows its loop and not the latency of requests.

The last change is for stalls. No response arrives in one, so every window stays at 1,024, and afterwards a mark
removes only half a call. A cold cache still held 33,000 queries after 15 s.

### Latency against goodput

| Lowest admission limit | 32 | 128 | 512 |
| --- | --- | --- | --- |
| Goodput of 5,000 sessions, switching every 2 s within one run | 79,500 | 85,800 | 86,700 |
| Light p50, separate runs | 9 ms | 18 ms | 43 to 76 ms |

32 was chosen at first: an overload is caused by build machines and noticed by people. With default concurrency for 30 s,
`83df41b` gave 94,000 ops/s, as much as its closed loop, and a light p50 and p99 of 57 and 227 ms. The new code gave
78,000, or 90%, with 14 and 50 ms. The rest of the gap to the closed loop is probably the larger number of builds in
progress ([busy-master.md](busy-master.md)): a concurrency of 1,800 gave 101,000 ops/s and one of 800,000 gave 85,000.

Three alternating runs on an idle machine, before the last two changes:

| | `83df41b` | `fee480a` |
| --- | --- | --- |
| Headline at 80,000 ops/s for 24 s: mutation p99; slowest operation, ms | 6.7, 5.6, 5.1; 108, 83, 83 | 8.3, 6.3, 6.4; 147, 75, 75 |
| `bench create`, thousands per second | 131, 136, 140 | 117, 109, 132 |

`bench create` has no light client, so its small batches gained nothing. Its limit now stays at 512. In alternating runs
of 4 s on the shared machine, `83df41b` then gave 91, 103 and 103 thousand per second, and `53f99c4` gave 98, 107 and 106.

### Reverted: the adaptive limit

It was tuned on loopback, where a strict query holds its slot for 1 ms. On 146 machines at a normal 50,000 ops/s, one
master lost CPU time to its host, and its limit fell to 40 or 50 while each query waited 20 to 40 ms for its barrier.
That master's busy sessions queued for up to 13 s, with a read p99 of 6.9 s against 14 to 26 ms on the other masters.
A long iteration does not show that fewer requests would help. The limit is a fixed 512 again, which also returns the 8% of
goodput and gives up the lower latency of light sessions in an overload. `9c217b4` is the last commit with the adaptive one.

### A master that returns

On 146 machines a restarted master served while it was 5,000 transactions behind, and its clients waited for 3 s,
since it answered their pings. The allowed lag was 10,000. It is now 1,000, and 100 to begin serving.

### Failed or not built

- Wrong guess: duplicates. With the window, hedges were 2% of the requests and failovers 1%, so nodes still do not
  drop copies that were answered elsewhere.
- Admitting 4 or 8 requests of a connection in a row, to save system calls, gained nothing measurable.
- TLS session resumption was not built. With 5,000 sessions and two masters killed, the slowest operation took
  179 ms at 50,000 ops/s. With 200,000 offered, goodput was 49,000 for one second and then 63,000 to 69,000, with no failure.
  That machine has 32 cores. On 8-core masters, handshakes may still compete with the event loop ([scale.md](scale.md)).
- The window has no slow start. If all 1,800 clients started 1,024 calls at once, the nodes would first have to refuse most of them.

## A congested master is not demoted

At the start of an overload, the master with the longest queue lost its hedges and was demoted by nearly every client. In one seed of the
simulator's overload test it then ran at an eighth of its capacity for half a second beside two congested ones, and 10,727 queries finished where 10,752
are required. A lost hedge no longer counts against a master while congestion is being reported, since the clients balance by queue length anyway. That seed
now finishes 11,809. Eleven others gave 11,259 to 12,143, against 11,597 to 12,261 before, so only the outlier gains.

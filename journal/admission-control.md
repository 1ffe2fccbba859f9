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
- Chosen: 512 queries and 512 mutations run on a node. The others wait and are admitted round-robin by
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
hardly moved: the busy client's 1,024 mutations are still ahead in the log. A smaller window is the next
thing to try.

With 1,800 sessions, a closed loop gave 37,500 ops/s and an open loop at twice that rate 38,100, with no
error. A master then held 339 MiB beside its page cache.

# The latency of one commit

## Problem

One client that creates one file at a time got 1,000 creates/s from five masters on an idle 32-core
machine. Every single-threaded program pays this for each `write`, `chmod` and `rename`.

The roofline is about 0.3 ms: 0.26 ms for five concurrent flushes on the one shared disk, and four
loopback messages. The same test on tmpfs took 0.3 ms, so the disk seemed to add 0.7 ms, almost three
times what it costs. The cause was the polling window. It was 200 µs, a flush takes longer, so every
loop stopped polling and each of the hops paid for a wake-up again.

## Measurements

`quorumfs bench create --duration 1s`, two runs. The first column is one client on the sequencer and
on a follower in each run; the last is 64 requests in flight.

| Change | p50, ms | p99, ms | 64 in flight, creates/s |
| --- | --- | --- | --- |
| No polling | 0.96 to 1.02 | 1.4 to 1.7 | 32,000, 31,000 |
| 200 µs window (the baseline) | 0.82 to 1.00 | 1.3 to 1.7 | 33,200, 40,000 |
| Baseline, log writes through io_uring | 0.77 to 0.88 | 1.2 to 1.7 | 35,600, 34,500 |
| Baseline, two masters flush only every 2 ms | 0.79 to 0.97 | 1.5 to 1.7 | 30,200, 29,900 |
| 1 ms window | 0.61 to 0.69 | 1.7 to 2.0 | 39,500, 39,300 |
| 1 ms, never suspended | 0.58 to 0.66 | 1.9 to 2.0 | 39,100, 36,300 |
| 1 ms, `sched_yield` while polling | 0.77 to 0.90 | 1.2 to 1.7 | 37,300, 33,500 |
| 1 ms, yield, never suspended | 0.54 to 0.70 | 0.8 to 1.7 | 35,900, 35,000 |
| 1 ms, yield, never suspended, io_uring | 0.54 to 0.57 | 0.8 to 1.0 | 39,800, 43,200 |
| The same, two masters flush only every 2 ms | 0.51 to 0.55 | 0.8 to 0.9 | 40,700, 41,100 |

- The longer window alone made p99 worse. The likely cause is that the scheduler puts a woken disk
  thread on the core that is polling. Yielding cures it.
- Yielding alone looked like a loss. The yields counted as run delay, which crossed the 10% limit and
  suspended polling.
- Letting only a majority flush eagerly was expected to gain 40% of the disk time. It gained 0.03 ms,
  and would cost latency on separate disks, so it was dropped.

## Decision

A 1 ms window with yields, suspended above 40% run delay, and durable direct writes through io_uring.
A loop with more than about 1,000 events per second therefore occupies a core if one is free. Threads
for bulk connections never poll.

Run delay missed one case: with 14 mounts or 40 read nodes on one machine, every loop had a core and
the applications had none. Polling now also stops while over 75% of the cores have a runnable thread.
In one pair of overloaded runs that raised 14 mounts from 8,100 to 19,100 ops/s, and 45 nodes from 18,100
to 28,500. The host was short of cores too, and more so during the first of each pair, so the gain is
overstated.

## Where a lone call's time goes now

An `fchmod` through a strict mount takes 0.44 to 0.48 ms, with direct acknowledgement. These are the kernel's tracepoints for one of them, on Linux 7.3:

| Step | µs |
| --- | --- |
| The upcall, the request and the sequencer's four appends | 70 |
| Waking each master's io_uring worker | 40 |
| Five writes and their flushes on the one disk | 215 |
| The completions of a majority pass through one kernel worker | 85 |
| The acknowledgements and the reply | 40 |

So three quarters are the kernel and the disk. Submitting on the event loop would save the second row, but ext4 can then wait for its journal there, and a stalled disk would stop the master's votes.

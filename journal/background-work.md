# The tail of the headline, and background work

Five masters, a slave, a cache and the load share one 32-core virtual machine and its disk. The load is `studio` through the library
on a million files, without faults. Each row is one run of 4 to 8 s, at about `29c5401`, without profile-guided optimization.

## Why short runs had a p99 of 23 to 38 ms

| Ops/s | Cores that waited for the host | Mutation p50, p99 | Read p99 |
| --- | --- | --- | --- |
| 80,000 | 0.1 | 1.25, 4.2 ms | 2.5 ms |
| 150,000 | 1.0 | 2.2, 8.8 ms | 7.9 ms |
| 213,000, the closed loop | 0.8 | 2.8, 6.9 ms | 5.4 ms |
| 170,000 offered, 141,000 served | 3.2 | 26, 999 ms | 1,081 ms |

The steady state does not explain it, but two other things can. 1% of a 12 s run is 120 ms, and two takeovers of 60 ms already fill that, so
its p99 measures them. And a busy host takes a third of the ceiling.

**Less polling was tried and dropped.** At 50,000 ops/s the machine uses 18 cores, and 12 without polling.

| Polling stops above this share of runnable cores | Cores that waited for the host | Mutation p50, p99 |
| --- | --- | --- |
| 75%, the rule | 0.2 | 1.0, 12 ms |
| 50% | 8.1 | 11, 46 ms |
| 50%, and commands wait behind one uncommitted entry instead of two | 3.3 | 3.3, 10 ms |
| 1% | 8.4 | 13, 51 ms |

A core that sleeps must wait for the host at each wake-up, which would explain this. But the host's own load may also have changed between the rows.

## Background work at 80,000 ops/s

| Work | Mutation p99 | Read p99 | Slowest |
| --- | --- | --- | --- |
| None | 4.2 ms | 2.5 ms | 33 ms |
| Scrub | **11.7 ms** | 5.1 ms | 44 ms |
| A snapshot every second, while the scrub checked records | 4.5 ms | 2.9 ms | 17 ms |
| `rm --recursive` at 125,000 files/s, likewise | **11.4 ms** | 7.7 ms | 22 ms |

The scrub's tail lay in its first 3 s, in which each node read its pages 16 at a time, and a log write took 3.2 ms instead
of 0.4. The pauses between its slices follow the loop's work and not the disk's. A node whose loop is over half busy now reads two
pages at a time. **That gain is not measured**: other jobs overloaded the machine in both later runs.

For the same reason, a pace of 111,000 files/s for `rm` under a busy sequencer was not adopted, and a resync at this rate has no valid figure.

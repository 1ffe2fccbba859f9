# What limits a busy master

## Problem

Three masters saturated at 80,000 to 100,000 `studio` ops/s, but the headline's p99 of 10 ms held only up to
30,000, and at 50,000 in one run of three. So there were two faults: a low ceiling, and a long tail far below it.

**Roofline.** Every master applies every mutation on one thread. `fs_benchmark`'s `measure_builds` changes
6.8 records per mutation and takes 9.3 µs with 512 builds in progress, and 13.5 µs with 8,192. Callgrind counts
about 49,000 instructions. With no other work, that allows 250,000 to 360,000 `studio` ops/s. Each of three
masters also answers 0.8 queries per mutation.

Unless stated, figures are single runs of three masters on 16 cores of a machine whose other 16 were overloaded.
Shares are of one master's event loop in `perf`.

## Changes

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| The clients' sockets and TLS move to a thread | Closed loop, ops/s | 93,300 | 112,600 |
| | Mutation p50 at 80,000 ops/s | 8.8 ms | 2.8 ms |
| Totals get a dense key space | Settling, in overload | 11.6% | 6.6% |
| A leaf's frame and slots are prefetched together | Finding frames and prefetching slots | 9.7% | 7.0% |
| Evicted path bindings are kept ([btree-page-io.md](btree-page-io.md)) | Walking paths | 13.5% | 5.5% |

The second and third were built together and are told apart by function. The run after the fourth was less
overloaded than the one before it, so that gain is overstated.

**Sockets move only while the loop is busy**, above 70% utilization and until it falls below 25%. A permanent
thread would add two wake-ups to each request of an idle node, or poll on a second core. Connections between
masters never move, because an acknowledgement would queue behind dozens of replies. The price is that a busy
master occupies two cores.

**Messages leave before apply starts.** Output was flushed once, at the end of a loop iteration. A sequencer
that counted a quorum therefore applied the entry and ran the waiting queries *before* it announced the commit,
sent the next entry or submitted its log write. Each hop of a commit paid for a slice of apply. An iteration now
has two phases with a flush after each.

**Orphans are reclaimed gradually.** One renewal releases the orphans of seconds, and follow-ups then ran at 96,000
unlinks/s. A busy sequencer now limits them to twice the rate at which orphans accrue.

Those two were measured only together, on an idle 32-core machine with five masters and both faults in 15 s.
Such a short run gives the takeovers four times their weight in p99.

| Ops/s | Mutations before, p50 / p99, ms | After | Reads before | After |
| --- | --- | --- | --- | --- |
| 70,000 | 2.1 / 13.7 | 2.0 / 9.2 | 1.0 / 11.7 | 1.1 / 4.7 |
| 100,000 | 3.9 / 27.1 | 2.6 / 18.9 | 2.6 / 35.3 | 1.6 / 20.5 |
| 140,000 | Overloaded: 124,800 ops/s | Overloaded: 120,300 | | |

Checkpoints also got a random interval, so that a quorum is rarely writing at once. Its gain was not measured.

**A scrub pauses for 16 times as long as the foreground work between its slices.** At 80,000 ops/s, a run with
a scrub and then snapshots had a mutation p99 of 37 ms. With the pauses, a scrub alone gave 10.2 ms, but snapshots
alone gave 32 ms, so the gain of the pauses is unknown. Each snapshot makes apply copy every hot page again, which
is the likely cause; it was not profiled.

With all changes, the 60 s headline held at 80,000 ops/s in three runs of three, and at 100,000 in one.
The slowest operation of a takeover rose with the rate, from 52 to 89 ms at up to 50,000 ops/s to 99 to 175 ms.

## Wrong guesses

- I had named query threads as the next step. Queries are 12% of a saturated loop and apply is 47%. Concurrent
  readers would need a lock on the page cache, which the simulator cannot check, for a gain of an eighth.
- I expected overload to cost the same per operation. An open loop that falls behind has more builds in progress,
  so fewer of their records are in the CPU cache. Three masters that made 113,000 ops/s in a closed loop made
  80,000 when offered 100,000. The headline rate has to stay below that lower figure, or a takeover never drains.

## Not built

The instruction profile is flat: changing leaves 39%, of which splits are 11%; commands 22%; reclaiming orphans 8%;
totals 7%. No function has more than 8%. 200,000 ops/s needs apply on several cores, such as `Tree::apply`
of one transaction beside the commands of the next, or half the records per mutation.

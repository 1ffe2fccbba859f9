# Several threads on a busy node

## Problem

[One loop](one-loop-per-node.md) did all the work of a master. Five masters saturated at 98,000 `studio` ops/s, so the
headline's 80,000 had no slack. Executing commands was 41% of a saturated master's loop, and queries were 73% of a
saturated cache's. [busy-master.md](busy-master.md) had rejected threads because the simulator could not check their locks.

## Design

The loop stays the only writer of the tree. Work leaves it only while it is over 70% busy and the process has four cores,
so a lone request waits for no further wake-up. That condition was [later narrowed](loaded-commits.md).

| Work | Thread | Why the answers stay the same |
| --- | --- | --- |
| Executing commands | One, which continues a coroutine of the loop (`Stage`) | Entries run in order. The changes that the tree does not hold yet cover every key that the loop can edit meanwhile, so a read through two latches never sees a value change |
| Queries | The loop and up to three more (`ParallelRunner`) | The loop edits nothing until the batch has ended, so they need no lock. A query that misses a page runs again on the loop |
| The clients' sockets and TLS | One | Frames keep their order |

Immutable roots for readers were not built: every transaction would copy its pages, where it now updates them in place.

## What each step gained

The ceiling rose from 98,000 to about 190,000 ops/s, without profile-guided optimization. One later run on a quiet host gave
213,000. **The ceiling was not recorded after each step.** The table has the share of the loop that each step addressed, which
bounds its gain.

| Step | Commit | Share before it |
| --- | --- | --- |
| Commands execute on another thread | `76c7e7b` | 41% of a saturated master |
| Queries run on several threads | `7b9bf3b` | 73% of a saturated cache |
| Query threads are woken by the measured work of a batch, and each wakes the next | `90bd405` | 5% of a busy master |
| The frames of a connection cross to the loop in batches | `8cb43a8` | Not measured |
| The allocator's thread caches hold the coroutine frames of a whole batch | `9c94799` | Not measured |
| The leaves of a change set are found from their parents, and prefetched together | `4025581` | Not measured |
| TCP acknowledgements between masters are delayed | `c95b333` | 8% of the sequencer |

## Checks

| Check | Test |
| --- | --- |
| Each entry's effects and digest equal those of a serial apply, with splits, evictions and discarded entries. Once in seeded orders, once on a real thread | `tests/fs/execution_thread_test.cc` |
| Each master's digest equals that of a serial apply of the log on its own disk, after a takeover under load | `tests/simulation/busy_masters_test.cc` |
| Every simulated node switches its stages on and off, and delays their callbacks, by the seed | All simulator tests |
| Real masters, slaves and caches under load. The test fails unless their metrics show that the threads did work | `tests/system/test_busy_nodes.py` |

The simulator switches only where a coroutine suspends, so it cannot check the latches. `scripts/test tsan` does: it runs
the threaded test of the first row, the last row, and a reader beside a tree that splits and evicts. It caught two planted races: a
reader without the leaf's latch, and query threads that modified the path cache.

## What is left

At the ceiling, the execution thread is 63% busy and the loop is the limit. The profile of an overloaded sequencer is flat:

| Loop | Share | Execution thread | Share |
| --- | --- | --- | --- |
| Editing the tree, a quarter of it splits | 22% | Commands, half of it reads of the tree | 59% |
| System calls | 12% | Settling directory totals | 22% |
| Queries | 8% | Decoding commands and collecting effects | 12% |
| Encoding and decoding | 7% | | |
| Consensus | 4% | | |

Most of the loop's remainder is the coroutines of the requests, whose frames have left the CPU cache when they resume. That cost
is per request, so it grows by two thirds when two of five masters are lost. Not built: decoding requests and encoding replies on
the socket thread, and fewer records per mutation.

**Messages.** In the simulator, five masters send 13.5 messages for a transaction of a busy sequencer, and 17.8 for a
lone mutation, besides the final replies. Tests bound them at 16 and 18. Commands wait while two entries are uncommitted, which keeps the transactions at 2,700/s for
80,000 ops/s, and at 1,300/s at the ceiling.

# One event loop per node

## Problem

The starting design has one writer thread and lock-free readers on immutable roots. It also wants a
seeded simulator that runs the production code. Threads that share state and exact replay pull in
opposite directions, and a cross-core wake-up on the development machine costs about 30 µs, which
is ten times the cost of applying a create.

## Options

| Option | For | Against |
| --- | --- | --- |
| Threads for ordering, apply and reads | Uses several cores per master | At least two more wake-ups per operation; every transaction must freeze a root, so no page is updated in place; the simulator would not see the races |
| One loop, callbacks | Exact replay | Resync, backfill and the client are long sequential procedures |
| One loop, coroutines | Exact replay, sequential code | One core bounds the metadata rate of a master |

Only the last was built. The estimate that decided it: the headline needs 60,000 applies and 28,000
queries per second on each master, which at 5 µs each is 44% of a core.

The estimate was wrong: five masters saturated at 98,000 ops/s, of which 30% were mutations. A busy
loop now [gives execution and queries to other threads](execution-thread.md). It is still the only
writer of the tree, an idle node still uses no other thread for them, and the simulator still replays exactly.

## Consequences

- A wake-up queues a coroutine and never resumes it inline, so code between two `co_await`s cannot
  be re-entered.
- Destroying a `TaskScope` destroys its suspended coroutines. That is the only form of cancellation,
  and it is also how the simulator crashes a process, so every seed exercises it.
- Filesystem operations are plain functions. A read of a page that is not in memory records a miss
  and returns "absent"; the caller discards the attempt, loads the pages and runs it again. A cache
  uses the same interface for key ranges that are still upstream, so one `run_query` serves all roles.
- Slaves and caches follow the changed records and not the log. Applying a transaction already
  produces them as a sorted batch, and read nodes then need neither the operations nor their
  semantics version.
- Messages use a codec of about 300 lines over Boost.PFR instead of protobuf or FlatBuffers. The same
  plain structures then serve as messages, log commands and records, and a 1 MiB buffer is shared
  and not copied. The alternatives were not measured.

# What bends at scale

[docs/sizing.md](../docs/sizing.md) has the figures. The tree sizes and the log replay were measured before
the second round of [apply-speed.md](apply-speed.md), the sessions at `1db52d2`, and the rest at `315c390`.

## What held

- Faults on separate machines, with real power loss. A rehearsal on 15 machines recorded 41,587 operations
  and the run on 145 recorded 32,842, both without a violation. The timeouts adapted to the 2 ms network
  without configuration: takeovers came 56 and 72 ms after the last message, and a sequencer with a throttled
  disk resigned by itself.
- The simulator passed seeds 0 to 99,999 at `315c390`.
- Ten minutes at 30,000 ops/s on one 8-core machine had no takeover.

## What did not

**Read nodes shed their overload onto the masters.** A cache that is 40 ms behind refuses a query, and a
slow one is hedged. In both cases the client's ranking reaches the masters after four read nodes. That hides
one stalled cache well. When all caches are slow together, it moves their load to the five nodes that can least
afford it.

- At 50,000 ops/s the sampled masters' loops were at 100% while a cache's was at 33% and a slave's at 62%.
  The run was repeated in case a scrub had disturbed it, and rose only from 30,000 to about 37,000 ops/s.
- Fifty sessions on each single-core cache asked for 16 MiB each at once. The slowest client needed
  21 s, reads waited beyond the 10 s timeout, and each chunk left the masters about 890 times.

[read-overload.md](read-overload.md) has the fixes and the later runs. In this first run, the slowest operation
during the faults took 173 ms, and 3.0 s when all masters lost power for 1 s, with no error and no loss.
On one 32-core machine at 50,000 ops/s, the loss of a rack cost 1.2 s with 1,800 sessions and 3.1 s with 5,000.

**A tree larger than the page cache** gave 51% to 59% of the throughput, against a target of 70%. Apply did
not prefetch across log entries. 25 million files did not fit: five copies filled the disk at 21 million.
The current figures for tree size and resync are from `a797fe2`: see [btree-page-io.md](btree-page-io.md) and
[resync.md](resync.md).

**Resync** reached 407,000 records/s clustered and 154,000 spread, against 500,000, and raised foreground p99
about fourfold, against twofold. Five masters and the load shared eight cores.

## 1,000 machines

The tree was that of about `ef18fec`. Nothing needed configuration, and takeovers came 38 and 39 ms after the
last message. Both attempts to start all machines at one time failed through mistakes in the schedule:

- In the first, 643 clients ran 45 s ahead of the other 219 and of the faults. The reports add up to 50,000 ops/s,
  but their timelines show 37,000 to 41,000 at any moment, and 6,000 during the faults, which missed the recorders.
- In the second, the start time had already passed, so each machine ran its steps without pauses. The sequencer and
  12 caches were paused and two masters were killed together, just as the load rose to 50,000 ops/s. One master
  collected 34,000 mutations, and 126 operations timed out. Many tunnels to one master were found broken afterward.
  The next 30 s at 25,000 ops/s had no error.

The history check reported **29 violations** with the clock uncertainty of 50 ms that had passed on 146 machines,
and none with 70 ms. The clocks had not been measured, and a looser limit proves nothing. But the same few machines
were always early or late, so one constant offset per machine was fitted to the stored order of the 1,470 appends
alone. Such offsets exist, from -64 to +45 ms. With them the whole history passes at an uncertainty of 10 ms,
including the registers and directories, which had no part in the fit. Measure the clocks next time.

## Wrong guess: the allocator

The first stream-write run on a fresh machine gave 160 MiB/s with one jemalloc arena, and the next two, with
huge pages or 32 arenas, gave 250 to 360. In the opposite order, huge pages gave 160 and one arena 330 to 400.
The first run on a virtual machine pays for touching its memory. On `studio`, three machines showed no
difference between the three settings either.

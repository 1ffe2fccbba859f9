# What bends at scale

[scale-runs.md](scale-runs.md) has the figures. The tree sizes and the log replay were measured before
the second round of [apply-speed.md](apply-speed.md), and the next two sections at `315c390`. The later sections name their commits.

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

### The first attempt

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
including the registers and directories, which had no part in the fit.

### The second attempt

At `0028777`, after rehearsals of the same schedule on 13 and 146 machines. Every machine got one start time a minute ahead, confirmed it, and
would have stopped at any step that was a second late. A rehearsal with 10 s of notice did stop. The recorders' clocks were
up to 76 ms apart and drifted by up to 2 ms per minute. With measured offsets, the history passed at an uncertainty of 4.1 ms.

**The loss of the sequencer's site cost 4.6 s.** The takeover came after 87 ms. Then each surviving master used 2.5 to 3 cores
outside its event loop for up to 2 s, presumably for handshakes. The new sequencer lost contact with its quorum and resigned, and there
was none for 0.7 s. The same happened in three of four runs with 5,000 strict sessions on 146 machines. With the handshake threads
at the lowest priority, one run had no resignation, but its slowest operation took 4.2 s instead of 3.4, so that was not adopted.
Not tried: TLS session resumption.

## 146 machines, with measured clocks

One set of machines ran `c31478c` and another `33b90d2`, which gave most figures. The slaves then got the
[demotion of slow masters](change-feed.md#a-slow-master).

- On the first set, a restarted master served while it was still behind, and mutations took 3.1 s.
  With [that fixed](admission-control.md), the slowest mutation through the same faults took 189 ms.
- Commit latency drifts between 8 and 14 ms over tens of seconds, with or without read nodes. Pairs of 15 s runs differed by
  +17%, +28%, +7%, -16% and +21%, and all but the third began with freshly restarted read nodes. A sixth pair (-1%) started late.
  One continuous load with read nodes paused every other 6 s gave +1% on average, leaving out the first 1.5 s of each phase.
  It was designed after those pairs, and it has no reads.

### The admission limit

`33b90d2` lowered a node's admission limit when its loop iterations were long. Only one constant on the masters differs between
these rows. The masters restarted for each row, and the last two runs of the first row came after the second row.

| Limit | 1,800 strict sessions at 50,000 ops/s for 30 s: read p99 | 5,000 and a rack loss: timeouts | Goodput at 135,000 ops/s |
| --- | --- | --- | --- |
| 32 to 512 | 6,947; 5,046; 2,196; 201; 8,585 ms | 192 | 49,000 to 62,000 |
| 256 to 512 | 93; 173; 72 ms | 20 | |
| 512, [now the rule](admission-control.md) | 89; 82; 130 ms | 30 | 56,000 to 66,000 |

In each slow run, the query limit of a master fell below 80, and its sessions did not move to another master. Runs of 12 s had
not shown it: read p99 was 57 ms with 1,800 sessions and 69 ms with 5,000. Why the busiest sessions get less than the others in overload was not examined.

## Wrong guess: the allocator

The first stream-write run on a fresh machine gave 160 MiB/s with one jemalloc arena, and the next two, with
huge pages or 32 arenas, gave 250 to 360. In the opposite order, huge pages gave 160 and one arena 330 to 400.
The first run on a virtual machine pays for touching its memory. On `studio`, three machines showed no
difference between the three settings either.

## 165 million files on one master

The aim was 250 million. One run of about `29c5401`, with a page cache of 4 GiB and files of a few bytes.

**The surprise was the disk.** A master accepts new files only while its free space exceeds the size of its tree
([disk-reserve.md](disk-reserve.md)). So 250 million files need about 92 GB and not 44, and populating ended with `ENOSPC` at 165 million.
Reads, a rename and restarts still worked then, and creates resumed when space returned.

| Measure | Result |
| --- | --- |
| Tree | 29.4 GB, 178 bytes per file |
| Populating | 42 minutes, at a low priority and often suspended for other jobs. An earlier start made 128,000 mutations/s |
| Peak memory | 4.9 GiB |
| `studio` in a closed loop, for 8 s | 45,000 ops/s; p99 78 ms for reads and 9.9 ms for mutations. 27,000 ops/s with a cold cache on a loaded machine |
| Page reads meanwhile | 30,000/s, or 490 MB/s |
| Restart after SIGKILL, right after that load | 0.6 s |
| Creating or deleting a snapshot | 32 to 71 ms for the command |
| `quorumfs diff` of 79,812 changed paths, right after the restart | 1.1 s |

The slow reads are presumably those that queue for a page, since the cache holds a seventh of the tree. The load was told of 164.8 million files,
and 13 of its 360,660 operations failed. Those that it printed were listings at that boundary, which found subdirectories beyond it.

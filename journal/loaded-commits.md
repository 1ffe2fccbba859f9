# The time of a change under a moderate load

## Problem

A lone commit takes 0.55 ms. With 14 mounts at 20,000 ops/s of `studio`, the median mutation took 4.4 ms and the p99 15 to 28 ms, without any fault, although the masters carry ten times that rate.
The busiest mount spent these times on each change, in µs:

| Step | Median | p99 |
| --- | --- | --- |
| The commit | 1,880 | 4,020 |
| Of that, one write of the log. Five masters share the disk, and each writes without a pause | 470 | 1,040 |
| The update of its view | 730 | 4,360 |

The rest is upcalls, and a create has two commits.

## Method

Two runs of one build differed by up to a fifth. So each variant was a switch in shared memory, which changed every 400 ms within one run. A figure is the median, over a variant's intervals of 100 ms,
of the p99 of all operations. The machine had 32 idle cores and Linux 6.18. On one whose host took 2 to 4 cores away, nine identical variants ranged from 14.6 to 21.2 ms, and nothing could be decided.

## Stalls

The mounts stalled for 25 to 120 ms every few seconds, and those stalls alone set the p99. A log of each long iteration and each long move of the view showed two causes.

- **The table of file descriptors.** In a process with threads, Linux waits for an RCU grace period whenever it doubles that table. A mount keeps `/proc` files of its callers open, so its loop
  stopped for 13 to 30 ms at each doubling. A node does the same when it accepts many connections. Both now enlarge the table before they start a thread.
- **An own rename that looked like another host's.** The mount took the renamed inode from the thread's last LOOKUP of that name. With a granted entry there is none, and the last one could be a failure from long before.
  The view then waited 63 ms for a walk to the new path, which the rename's own lock obstructed. A granted entry now has precedence. The view also no longer waits for a walk
  while an own mutation holds the old parent's lock, since that call is waiting for the view.

Each stall also sent the mount's reads to a master for 20 s, where they were slower (5.1 ms against 4.3) and exposed to its failure. One wait of a failover's length no longer does that.

## Variants

Each row is a change by itself, against the unchanged build in the same run.

| Variant | 10,000 ops/s | 20,000 ops/s | Verdict |
| --- | --- | --- | --- |
| One uncommitted entry instead of two | 5.2 to 5.1 | 9.3 to 8.4 | Kept. A second entry only queued behind the first one's write |
| Four | 5.6 to 6.4 | 9.5 to 9.6 | |
| The next entry once the sequencer's disk has the last | 5.2 to 4.9 | 9.3 to 9.6 | |
| No thread for the clients' sockets | 5.6 to 5.8 | 9.5 to 9.1 | See below |
| No execution thread | 5.6 to 5.7 | 9.5 to 9.7 | See below |
| The sockets and TLS of the other masters on a thread | 5.6 to 5.2 | 8.8 to 8.8 | Dropped. Through the library, 2.6 became 2.7 at 80,000 ops/s, and 4.2 stayed at 140,000 |
| Nodes always poll | 6.0 to 5.4 | 9.3 to 8.1 | See below |
| Mounts too | 6.0 to 5.0 | 9.3 to 10.0 | It took 28 of the 32 cores |
| Nobody polls | 6.0 to 6.7 | 9.3 to 9.6 | |
| An urgent feed is polled without a pause | 5.2 to 5.2 | 8.3 to 8.1 | Kept, as it removes a constant |
| Writers subscribe at a master | 5.6 to 5.4 | 8.8 to 9.3 | |
| The same, with a request always outstanding | 5.6 to 5.1 | 8.8 to 7.9 | Dropped. After the kept changes it lost: 5.1 became 5.4 in `farm` |
| Only direct acknowledgements; none | 5.6 to 5.8; 5.6 | 9.5 to 9.2; 9.3 | |
| The loops have a nice value of -15; a slice of 100 µs | 6.0 to 6.7; 6.3 | 9.3 to 9.7; 9.7 | I had expected the most from this |
| The loop writes all replies to the kernel itself | 6.0 to 6.0 | 9.3 to 11.4 | |
| **The first row, no threads, nodes poll, and the feed** | 5.2 to 4.0 | 9.3 to 6.7 | |

**Threads.** Work left a loop that was over 70% busy. But a loop that commits in groups is that busy at nearly any rate: 76% at 20,000 ops/s through the library, and 94% at 80,000.
What matters is how long an event waits for it.

| Library, ops/s | Mean wait without threads; with them, µs | p99 without; with, ms |
| --- | --- | --- |
| 20,000 | 53; 34 | 1.3; 1.5 |
| 50,000 | 83; 61 | 1.7; 1.9 |
| 80,000 | 112; 89 | 2.0; 2.3 |
| 110,000 | 278; 130 | 4.4; 2.8 |

So the threads now start at a mean wait of 120 µs, and stop below 45. The first limits, 200 and 70, were too high: at 100,000 ops/s they gave 2.7 and 3.6 ms, against 2.4 twice.
Through mounts at 20,000 ops/s, the two pairs of limits gave 4.7 to 4.9 ms, and the old rule 5.1 and 5.9.

**Polling** stopped if `/proc/loadavg` showed more runnable threads than 75% of the cores. That count is of one instant, and a burst of woken callers exceeds it: it was 26 while half of the machine was idle.
So under load almost no loop polled. The measure is now the machine's idle time, and the busiest loops stop last. That took `farm` at 20,000 ops/s from 5.8 to 5.1 ms.

## With faults

The table in [docs/performance.md](../docs/performance.md#latency-while-masters-fail) is from `619e2ce`. Without faults, `studio` at 20,000 ops/s on 100,000 files later had a mutation p99 of 5.9 and 6.9 ms.
With them, a takeover delays commits by 40 ms, and a read node whose upstream was the lost master needs 40 ms more. The busiest mount is then too near its ceiling to drain the backlog quickly.

# Foreground latency while a master returns

**Problem.** With five masters on one disk and 20,000 ops/s, a resync raised foreground p99 4.5 to 10 times, and a log
replay raised it to 37 ms. The target is twice. Each p99 below is the median of the p99 values of 100 ms intervals, with
4 million files. [scale-runs.md](scale-runs.md) has the current figures.

## Cause

I sampled the masters' metrics and the disk's counters every 100 ms, beside the p99.

| Phase | Receiver: page reads, writes per second | Log write of a serving master | Disk flushes/s | p99 |
| --- | --- | --- | --- | --- |
| Before | | 0.3 to 0.6 ms | 10,000 | 1.7 ms |
| Diff into cold leaves | 13,000, 12,000 | 5 to 9 ms | 900 | 15 to 28 ms |
| Diff into mostly cached leaves | 5,000, 24,000 | 0.5 to 0.8 ms | 3,700 | 4 to 8 ms |
| Final checkpoint | 0, 29,000 | 0.6 ms | 3,800 | 3 to 4 ms |

The p99 follows the receiver's **reads**. It kept 64 in the device's queue, and the write and the flush of every log entry
of the other masters each waited behind them. With the receiver's data on tmpfs, as a diagnostic for a disk of its own,
clustered changes came at 618,000 records/s and p99 went from 1.6 to 3.1 ms. On the shared disk it went to 7.9 and 15 ms.

The probable cause of the regression between `4a32a48` and `a797fe2` is the reading thread, whose inline submission
reaches that depth. Those two commits were not run again.

The replay's 37 ms were mostly an **error of the benchmark**. It started the return right after the changes, while the
serving masters still checkpointed their deferred work, 8,000 pages a second each. Then p99 was 25 to 57 ms, and between
those checkpoints 6 to 19 ms. The benchmark now waits until nothing commits.

## Options

One old tree returned repeatedly, to 1.5 million spread records. Single runs; p99 before was 1.4 to 2.9 ms.

| Change | Time | p99 |
| --- | --- | --- |
| None: 64 reads, write-behind in batches of 1 MiB | 4.3, 4.2 s | 10.0, 9.2 ms |
| No write-behind | 4.7 s | 10.1 ms |
| New pages in free runs of 1 MiB instead of the lowest holes | 5.3 s | 14.0 ms |
| The event loop allows 16 reads and batches of 256 KiB | 5.8 s | 4.8 ms |
| The same with the free runs | 5.5 s | 4.4 ms |
| **The I/O threads allow 256 KiB of reads and 256 KiB of writes** | 5.7 s | 4.9 ms |
| The same with 128 KiB each | 6.6 s | 3.4 ms |
| 64 KiB of reads, 128 KiB of writes | Over 8 s | 4.9 ms |

Two more runs of the chosen row took over 7 s, while other jobs had raised p99 before the return to 4.3 and 7.8 ms.

**Wrong guesses.** I blamed the unpaced writes, and then their scattering over the holes of the page file. Neither
mattered. The limit is in the I/O threads, because they refill the queue without waiting for a busy event loop, and it
then covers checkpoints, replay, the sources' reads and cold queries too. The thread pool that replaces a blocked
io_uring has no such limit.

Two more changes have no timing of their own:

- A master behind the sequencer's log was sent all retained entries, 128 MiB by default, which is more than the whole diff
  here. Its resync then passed them. The stream now starts at the newest entry that the sequencer could evict, so the
  receiver sees nothing that a smaller log would not cause.
- Decoding a surviving key compares one byte and copies a fixed block. It had 8% of the receiver's event loop, besides its
  calls of `memmove`.

## Gain and cost

All three changes, `f4680a7` against `2e554bd`, in three alternating runs on a machine with no other job. Its host
was busy, most of all in the third pair, so the p99 before a return varies.

| Benchmark | `f4680a7` | `2e554bd` |
| --- | --- | --- |
| Clustered, 1,000 records/s | 462, 508, 556 | 474, 384, 459 |
| p99 before → during, ms | 1.5 → 5.3, 2.4 → 4.7, 1.7 → 4.8 | 1.8 → 4.6, 4.0 → 8.1, 1.6 → 4.9 |
| Spread, 1,000 records/s | 240, 200, 263 | 187, 173, 156 |
| p99 before → during, ms | 1.8 → 8.1, 3.7 → 20.0, 2.2 → 9.3 | 3.0 → 8.2, 6.4 → 9.1, 14.3 → 13.6 |
| `headline 80000 --duration 15`, mutation p99, ms | 25, 48, 51 | 23, 18, 42 |
| The same at 40,000 with a 32 MiB page cache | 18, 29, 6,095 | 11, 9.5, 9.9 |
| Populating, s | 44, 45, 34 | 44, 49, 58 |

This is a trade. The median resync is 10% slower for clustered changes and 28% for spread ones, and these runs show **no
gain in the clustered p99** and an uncertain one in the spread p99. The limit stays because the mutation p99 of the headline
was lower in all six pairs. `f4680a7` is the design without it.

A receiver with a disk of its own pays for the limit and protects no log. Sources that report their log's latency with
each batch could set its depth instead; that was not built.

# Runs at scale

Every run behind [docs/sizing.md](../docs/sizing.md), with its target. They are single runs on virtual machines whose processors differ by up to a
factor of two. [scale.md](scale.md) gives their commits, and what was learned.

## Tree size

`scripts/benchmark tree_size 250000 2500000 25000000 --duration 12`: five masters and the load on one
32-core machine with one disk, a 1 GiB page cache, files of a few bytes, `studio` in a closed loop.
Disk bytes, page reads and memory are those of one master. The restart follows a SIGKILL of all five.

| Files | ops/s | Read, mutation p99 | Bytes per file | Disk bytes per mutation | Page reads/s | Peak memory | Restart |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 250,000 | 174,000 | 5.6, 6.1 ms | 165 | 251 | 0 | 525 MiB | 2.9 s |
| 2.5 million | 162,000 | 6.5, 7.0 ms | 168 | 225 | 0 | 888 MiB | 2.2 s |
| 25 million | 109,000 | 10.1, 14.6 ms | 176 | 237 | 7,900 | 1,537 MiB | 1.5 s |

The largest tree has 62% of the throughput of the smallest, which **misses** the target of 70%. Its limit is the
rate of page reads of the shared disk. Each tree was populated at 96,000 to 98,000 files/s. `studio` changes only
new files; changing a cold file writes a whole page.

Memory rises while the page cache fills, and then by about one byte per file. One master, while being populated:

| Tree | Page cache in use | Resident memory |
| --- | --- | --- |
| 502 MiB | 485 MiB | 945 MiB |
| 1,090 MiB | 1,024 MiB | 1,497 MiB |
| 2,141 MiB | 1,024 MiB | 1,508 MiB |
| 4,107 MiB, 24 million files | 1,023 MiB | 1,519 MiB |

With a tree of about ten times the page cache, `scripts/benchmark headline 40000 --page-cache-size 32MiB
--duration 18` has a p99 of 7.0 ms for reads and 8.6 ms for mutations through its faults, 81 ms at worst, and no error.

## The return of a master

`scripts/benchmark resync --files 25000000 --rate 20000 --load-seconds 110 --cases spread log-replay empty-disk
clustered` on such a machine. The master misses 4 million changes and a snapshot. The time is from its start until it
serves. Traffic is compared with the keys and values of the records sent. A p99 is the median over intervals of 100 ms.

| Case | Records | Traffic | Time | Records/s | Foreground p99 before, during |
| --- | --- | --- | --- | --- | --- |
| Clustered changes, beside other jobs | 7.0 million | 474 MB, 1.4x | 22 s | 324,000 | 12.2, 18.2 ms |
| The same files again, which restores the deleted ones; beside other jobs | 9.0 million | 484 MB, 1.2x | 14 s | 649,000 | 5.2, 8.5 ms |
| Evenly spread changes | 7.5 million | 884 MB, 2.5x | 43 s | 175,000 | 2.7, 8.1 ms |
| The same files again, from a log of 1.4 GB | | | 98 s | | 1.5, 4.2 ms |
| Empty disk, so a full walk | 79 million | 4.0 GB, 1.2x | 37 s | 2,160,000 | 3.0, 5.5 ms |

Spread changes **miss** the targets of 500,000 records/s, twice the changed bytes and twice the foreground p99. They
make the receiver read and write nearly every leaf twice, once for the snapshot, so on a fast network a full walk is
as quick. The load of other jobs makes the clustered rows unfit to judge the p99 target. With 4 million files and no
other job, clustered changes come at 384,000 to 474,000 records/s and raise p99 2.0 to 3.2 times, which **misses** both.

Most of the added latency is the receiver's [page I/O on the shared disk](resync-latency.md).

## Overload

`scripts/benchmark clients --files 100000 --scenarios overload`: five masters and the load on one 32-core machine.
It offers twice the rate of a closed loop for 30 s, and 1% of the sessions make half of the requests. Light sessions
are the less busy half. No operation fails; the arrivals that the cluster cannot serve wait in their sessions,
and 3 million of them never start.

| Sessions | Closed loop | Goodput, by 5 s interval | Light sessions: p50, p99, worst | One master beside its page cache | All clients and their backlog |
| --- | --- | --- | --- | --- | --- |
| 1,800 | 117,000 ops/s | 87,000 to 105,000 | 54, 158, 942 ms | 563 to 636 MiB | 324 to 413 MiB |
| 5,000 | 102,000 ops/s | 86,000, falling to 73,000 | 84, 266, 1,593 ms | 617 to 717 MiB | 534 to 644 MiB |

Goodput does not collapse, but at 85% and 78% it **misses** the closed loop's rate. A light session takes 1 to 2 ms on an
idle cluster. [admission-control.md](admission-control.md) has the trade-off between the two.

## Separate machines

The next three sections use five 8-core masters in three sites, 4-core slaves, and single-core caches and clients. The round
trip is 2 to 3 ms, and the network is tunneled through each machine's own cores. The hypervisor took up to 1.8 cores from a master.
Each client machine runs `quorumfs bench studio --files 100000 --size-divisor 1000 --warmup 4s --keep-files` at its share of
the rate, for 10 to 30 s, or longer with faults. A latency percentile is the median over those machines.

Lag is the age of the oldest transaction that some master has applied and a read node has not. Each read node samples its
own `/metrics` ten times per second. All clocks are compared with one machine's every 5 s, and lags and histories are
corrected by these offsets. The remaining 3 to 4 ms are the `--clock-uncertainty` of the history check.

## 146 machines

4 slaves, 36 caches, and 100 clients. Each client has a mount, strict on half of them and lagging on the others.
Unless stated, 1,800 sessions send 50,000 ops/s through the caches. No operation failed.

| Test | Result |
| --- | --- |
| No fault, five runs, with empty and warm caches | p99 of 27 to 70 ms for reads and 21 to 59 ms for mutations. Lag p99 55 to 78 ms, but **311 ms** in one run of a version that [stayed with a slow master](change-feed.md#a-slow-master) |
| One master's packets are delayed by 80 ms | Lag p99 113 ms. Mutation p99 192 ms |
| Mutation p50 with and without the 40 read nodes, at 5,000 mutations/s. They run and pause for 6 s in turn, eight times | 10.8 and 10.6 ms. Single pairs differ by -11% to +13% |
| The same at 10,000 ops/s through the masters, with read nodes that stop and restart | 8.3 and 7.7 ms; 10.8 and 12.9 ms; **11.8 and 9.7 ms**. On other machines, **14.1 and 12.0 ms; 11.0 and 8.6 ms** |
| All sessions fetch one new 16 MiB file at once, two runs | 14 and 19 s. The masters serve each chunk 4 to 7 times, besides the slaves' copies. Lag p99 89 and 101 ms |
| The sequencer, three caches and a slave are paused, and then two masters are killed and restarted | 354 ms at worst. No violation in 19,990 operations of 80 mounts |
| The sequencer's disk is throttled, the next sequencer is paused, a master loses power, the sequencer's two-master site is cut off, and a master's machine is replaced | 842 ms at worst. No violation in 41,409 operations of 100 mounts. The new master caught up in 28 s |

## Sessions

Strict sessions on those machines, so the masters answer every read. Unless stated, 1% of the sessions make half of the requests.
A rack loss kills two masters. The last three rows are from a version with an [adaptive admission limit](scale.md#the-admission-limit).

| Test | Result |
| --- | --- |
| 1,800 sessions at 50,000 ops/s with the default `--client-skew`, three runs | No error. p99 of 82 to 130 ms for reads and 80 to 122 ms for mutations. Lag p99 71 to 227 ms |
| 1,800 sessions offer 135,000 ops/s, twice the rate of a closed loop | No timeout. 56,000 to 66,000 ops/s, and the rest waits in the sessions: read p50 is 2.4 s. **The busiest 1% nearly stop**, at 10 ops/s each. A master uses 1.2 GiB at most |
| Rack loss, 5,000 sessions at 50,000 ops/s | **Three such masters do not sustain it**. In the busiest 1%, 30 operations time out and others take up to 18 s. The other sessions take 7.1 s at worst |
| Rack loss, 5,000 sessions at 30,000 ops/s | No error. 3.4 s at worst |
| Rack loss, 1,800 sessions at 50,000 ops/s | No error. 1.4 s at worst, and 3.4 s in the busiest 1% |
| Five clients at 200 ops/s, alone and beside one that gets 74,000 ops/s | Read p50 of 5 and 12 ms, mutation p50 of 6 and 13 ms; p99 of 13 and 26 ms |

## 1,000 machines

12 slaves, 120 caches and 862 clients, each with a mount. 1,800 sessions start within 1.4 s and send 50,000 ops/s
through the caches. One run, in which no operation failed.

| Test | Result |
| --- | --- |
| No fault, with empty and warm caches | p99 of 17 and 13 ms for reads, and 28 and 32 ms for mutations. Lag p99 58 and 54 ms |
| The sequencer, 12 caches and a slave are paused in turn | 507 ms at worst |
| The sequencer's two-master site is killed and restarted | **4.6 s** at worst, and 32,000 to 39,000 ops/s for 3 s |
| 80 mounts record through all these faults | No violation in 19,020 operations |
| All sessions fetch one new 16 MiB file at once | 6.8 s. The masters serve each chunk 4 times, besides the slaves' copies. Lag p99 185 ms |

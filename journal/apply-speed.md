# CPU time of apply and queries

**Problem.** Each master applies every mutation and answers its queries on one thread. 300,000 creates/s
leave about 2.3 µs per create for `fs` and `btree`. In `perf` profiles of a real master, those layers
had about 60% of that thread's samples, and finding keys in pages alone had 35%.

**Roofline.** The machine was a 32-core VM at a load average of 100 to 170. A dependent load took 7 ns
in 256 KiB, 20 ns in 1 MiB, and 200 ns from 4 MiB: the shared L3 cache was of no use. Twelve independent
loads took 15 to 20 ns each. So dependent cache misses decide, not instructions. A create changes three
or four leaves, and each needs at least two such misses (slots, then cell): 1.2 to 1.6 µs.

## Changes

`fs_benchmark`: 262,144 files of 64 bytes by full path, 64 commands per transaction. All builds ran at the
same time, three times. Figures are µs of thread CPU time, and each row includes those above it. One
binary varied by 30% between runs, so only the first and third changes are certain.

| Change | Create | `GetAttributes` |
| --- | --- | --- |
| Before | 15.8, 17.0, 16.4 | 12.3, 15.4, 14.5 |
| Frame and page in one pooled block in huge pages, found by a direct-mapped table | 10.9, 11.3, 10.6 | 9.6, 10.6, 11.7 |
| 6-byte heads, 8-ary search, prefix next to the header, compaction in place, prefetch of a leaf's slots | 10.6, 10.3, 9.9 | 8.4, 9.7, 7.9 |
| Path cache | 10.3, 9.8, 9.6 | 3.2, 3.7, 3.3 |
| Totals through cached parents | 10.9, 8.2, 10.3 | 3.0, 3.2, 3.1 |
| Overlay index of 24-byte entries; 384 decoded directories instead of 100,000 | 11.0, 9.8, 10.0 | 3.8, 3.0, 3.3 |
| Sequential page copy in splits, inline short copies, page faults on worker threads | 8.7, 9.5, 8.9 | 3.2, 3.6, 3.0 |

Path resolution then stopped reading the inodes of the base and the parent. In a last comparison a create
went from 16.7, 14.8, 15.2 to 10.1, 11.1, 11.8 µs, and `GetAttributes` from 16.6, 9.9, 11.3 to 3.1, 1.9,
2.4 µs. The create target is missed by a factor of four under this load. The remaining profile is flat:
only `memmove` (10%) has more than 6%.

`quorumfs bench create` with five masters on 16 cores, alternating runs of 3 s with a shared disk, went
from 58,000, 48,100, 56,400 to 61,100, 55,700, 63,300 creates/s. The second build also had changes in other
layers. In the last pair, `fs` and `btree` fell from 75% to 55% of a master's event loop.

**The path cache** is shared by a running transaction, queries of the live tree and queries of
snapshots. Each slot has the txid of its last invalidation, and older readers bypass it, so there is no
undo log and no second table. Two other designs were rejected without a trial. One entry per whole
path needs a global invalidation for each directory rename, and builds are published by renames.
Invalidating from change sets would serve slaves too, but must decode every changed inode.

**Page cache policy**, in the simulator with a tree ten times the cache (`page_cache_test.cc`):

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| The operation that loads a page does not mark it referenced | Reads beyond a scan's own, with 700 hot leaves | 5,989 | 1,004 |
| Write back by last change, not by first | Pages written for 200 hot and 4,000 cold leaves | 4,352 | 3,584 |

The first did not reduce the bytes that a master read in the first 5 s of `studio` after a restart.

## Wrong guesses

- I expected most of the gain from the search within a page. It gave at most 7% of a create: the time
  moved to the one cell that must still be read.
- Huge pages made the tail worse at first. Zeroing them took about 7 ms each, probably because the host
  backs guest memory lazily, and had 12% of a master's samples. Worker threads now touch the next regions.
  The first 16 MiB, and growth that outruns the workers, still fault on the loop.
- A cache of 384 decoded directories should have stayed in the L2 cache. It was no faster, and with 2,048
  busy directories `get_inode` rose from 3.8% to 8.5% of a master's samples. With 100,000, rehashing
  had 6.8%. The limit is now 4,096; the microbenchmark cannot tell it from 384.
- Result records of 512 bytes instead of 2 KiB did not change a master's profile.
- ThinLTO looked 24% to 44% faster in three runs and was no faster in the next six.

## Not built

- One results record per transaction instead of one per session, and the first extent inside the inode.
  Each would save up to one of the five records of a create.
- Built later: [prefetching across log entries](apply-prefetch.md), and [copying and checksumming pages on
  other threads](btree-page-io.md), which had 1% to 2% of the samples here.

## Second round

**Method.** Three masters in tmpfs on 16 cores, while other work kept the machine's load average between
40 and 130. `studio` had 300,000 files and `--size-divisor 1000`. One binary's throughput varied by 25%, so
single changes are judged by their share of one master's event loop in `perf`. The first three were
built together and are told apart by function.

| Change | Function | `create` | `studio` |
| --- | --- | --- | --- |
| Settle a delta in the directory inode if that is rewritten anyway, and journal it for the parent | Settling | 5% to 0% | 4.6% to 3.7% |
| Its cost | Journaling | 0.5% to 1.0% | 0.4% to 0.8% |
| Result records of 512 bytes | Flushing results | 3.0% to 2.0% | Unchanged |
| A bitmap of unused sequences | Decoding spilled results | 1.3% to 0.1% | Unchanged |
| Walk the paths of 16 commands level by level, with prefetches | Path cache | 1.5% to 0.3% | 4.5% to 3.3% |
| Prefetch all cache lines of their decoded parents | `get_inode` | 2.5% to 0.4% | 4.1% to 3.1% |
| Prefetch the slots and cells of 32 changes just before editing them | `Tree::apply` | 24% to 19% | 9.3% to 8.8% |

The two rows for paths and parents omit the prefetch pass itself, which takes back most of their gain under
`studio`. The last row is from two runs of each build; later runs of the new one gave 18% to 24% under `create`.

| All changes, alternating runs | Before | After |
| --- | --- | --- |
| `create`, 3 s, per second | 49,900, 53,800, 54,800 | 66,900, 68,200, 57,500 |
| Populating `studio`, seconds | 9.3, 8.4, 8.9 | 7.9, 6.7, 7.2 |
| `studio`, 15 s, per second | 64,700, 78,400, 72,800 | 70,500, 74,000, 71,000 |
| `studio`, 4 s, per second | 69,400, 74,600, 85,900 | 61,900, 69,100, 72,500 |

Creates gained about a fifth and `studio` gained nothing. Its short runs were slower: each profile of
the new build held a checkpoint and none of the old did, probably because populating ended at another phase
of the 5 s checkpoint interval.

**What failed.** Prefetching the leaves of the entries of 16 commands, and of 16 totals records, through
a batch call of `RecordSource`. Running commands became about 5% slower relative to `Tree::apply`, and
settling no faster: the extra descent costs what the overlap saves.

**Wrong guess.** A session's requests do not arrive in order, because a busy client spreads them over all
masters. Each late one decoded spilled results, which may be why smaller result records alone had gained nothing.

**Next bottleneck.** Under `studio`, `fs` and `btree` have less than half of the loop, so they cannot double
its throughput: commands 17%, queries 9.5%, `Tree::apply` 8.5%, totals 4.5%, encoding changes and results
2.7%. `send` alone has 11%. Under `create`: commands 22%, `Tree::apply` 19% (splits 5%), `send` 12%.

## Third round

**Problem.** Apply is 47% of a saturated master ([busy-master.md](busy-master.md)). This round tried only changes
that leave every change set as it was. They save about 6% of apply, so about 3% of the loop, which is less than the
headline varies between runs. The headline was not measured again.

**Method.** `fs_benchmark --benchmark_filter=builds/build_count:512 --benchmark_repetitions=3`, at a load average
of 30 to 45. All builds ran at the same time **on one core**, so they had the same neighbours. On separate
cores, builds that differ by 2% differed by up to 28%. Figures are µs of thread CPU time per mutation in `fs` and
`btree`, and each row includes those above it.

| Change | Repetition 1 | 2 | 3 | Mean gain |
| --- | --- | --- | --- | --- |
| Before | 12.57 | 10.82 | 11.64 | |
| A reader searches its last leaf before it descends (**dropped**) | 12.45 | 10.75 | 11.61 | 0.6% |
| Overlay: a Bloom filter, linear search in nodes, prefixes loaded without a copy | 12.08 | 10.54 | 11.16 | 2.9% |
| Inodes are decoded in place, and copied less often into the undo log | 11.96 | 10.49 | 11.02 | 0.9% |
| Splits read each key directly into their arena | 11.85 | 10.39 | 10.73 | 1.5% |
| The path cache compares names without `memcmp` | 11.81 | 10.30 | 10.66 | 0.6% |

**Contents leases**, from `measure_contents_leases` with 262,144 leases, by the same method. An acquisition
or a release changes four records.

| µs of `fs` | Before | Without a read of the inode to count the lease | µs of `btree`, after |
| --- | --- | --- | --- |
| Acquire | 4.7, 3.7, 4.8 | 4.3, 3.7, 4.2 | 2.7, 2.5, 2.6 |
| Release | 4.8, 3.2, 3.3 | 3.2, 1.8, 2.2 | 2.0, 1.5, 1.6 |

A lease that is acquired and released thus still costs about as much as one mutation of a build. A write's search
for leases is one descent; it was neither changed nor timed by itself.

**What failed.**

- The last leaf. An inode's records are adjacent, so I expected 3% to 4%. The interior pages that it skips are
  probably in the CPU cache anyway. It needs a version counter in the page cache to stay valid across transactions,
  evictions and resyncs, which is too much risk for its gain.
- Converting varints a word at a time: 11.84, 10.33, 10.42 µs before, and 11.86, 10.37, 10.44 after. A first
  comparison on separate cores had shown a gain of 4% to 12%, which was noise.
- Finishing the search of slots without a branch: 11.76, 10.27, 10.30 µs before, and 11.72, 10.26, 10.29 after.

**Wrong guess.** I took the 49,000 instructions per mutation for the cost, although the first round had found
that cache misses decide. In `Page::search_key`, 35% of the samples are on the one load of the cell.

**Next bottleneck.** On one of five masters that were offered 50,000 `studio` ops/s on the overloaded machine,
before these changes: commands 24%, `Tree::apply` 14%, system calls 11%, settling totals 8%, queries 6%.
Twice the rate still needs apply on several cores or far fewer records; neither was tried.

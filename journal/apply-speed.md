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
- Prefetching across log entries. The misses of one entry load together, but entries wait for each other.
- Copying and checksumming checkpoint pages on a worker thread. They had 1% to 2% of the samples.

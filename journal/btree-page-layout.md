# Page layout and page size of the tree

Targets: at most 250 bytes of metadata per file, a hot lookup in 150 ns, an insert in 200 ns.

All figures come from `btree_benchmark`: 500,000 files of 4 records each (about 170 bytes of keys and
values per file), 50 files per transaction. The machine had 32 cores and a load average of 33 to 65,
so sizes are exact but times are not: the same hot lookup took 317 ns in one run and 906 ns in another.

## Layout

- A slotted page with the same bytes in memory and on disk, so a read needs no decoding.
- One prefix per page, taken from its first and last key. Front coding would be smaller, but an insert
  in place and a binary search then need restart points. Not built.
- The next 6 key bytes (4 in the first version and in the first two tables) are in the slot and not
  repeated in the cell. A record costs 11 bytes plus its txid. See [apply-speed.md](apply-speed.md).
- An overflowing page first fills its left sibling to 15/16, if that is cached and under 3/4 full, and
  otherwise splits in the middle. Splitting at the insertion point was rejected without a trial: creates
  are several interleaved sequences, each only roughly ascending.
- Digests and stamps are updated eagerly, once per changed leaf. The first plan had lazy digests, but
  the same pointers must be written for `max_txid` anyway.

**The checksum is in the page, not in the pointer.** With a checksum in the pointer, a child must be
written before each of its parents, and a dirty child can have several dirty parents (the live tree
and pinned versions). A page instead holds its number and birth generation under its own checksum,
and both must equal the pointer's. The generation advances with each write batch and jumps at random
on restart, so a lost or misdirected write is still detected. Any dirty page can then be written and
evicted alone, which bounds memory without a checkpoint.

## Key comparison

The first version compared keys with `std::string_view`. The guess was that the slot heads would make
those calls rare. Wrong: `memcmp` had 40% of the samples of the insert benchmark (9% remain, mostly
its own setup), because every level checks the prefix and every change checks the leaf's bound and the
batch's order. Alternating runs with 16 KiB pages, CPU time:

| | `memcmp` | Inline comparison by words |
| --- | --- | --- |
| Insert, ns | 688, 815, 642 | 244, 253, 386 |
| Lookup among 1,000 keys, ns | 617, 697, 2,701 | 316, 348, 904 |
| Lookup among 500,000 keys, ns | 2,006, 2,063, 2,656 | 2,156, 2,335, 3,133 |

Both time targets are missed under this load. Two thirds of the remaining insert time is page
redistribution, which decompresses all entries and hashes one of the resulting pages. The uniform lookup
did not improve; it is probably bound by processor cache and TLB misses (the tree has 97 MB), which was
not confirmed.

## Page size

One run each.

| Page size, KiB | 4 | 8 | 16 | 32 |
| --- | --- | --- | --- | --- |
| Bytes per file | 221 | 220 | 194 | 194 |
| Insert, ns of CPU time | 308 | 282 | 384 | 269 |
| Uniform updates, one at a time, cache of a tenth of the tree, per second | 4,500 | 5,000 | 3,300 | 3,300 |
| Bytes written per such update | 4,700 | 8,700 | 16,800 | 32,600 |
| Resync of scattered updates from cold caches, changes/s | 27,000 | 35,000 | 58,000 | 113,000 |

The default is 16 KiB: the smallest size with the best density, and between the extremes for cold
updates and for resync. 8 KiB is the candidate if write amplification limits a tree that is much larger
than its cache.

## Page size, measured again on the whole system

The machine had a load average above 100, and other programs shared its disk.

| Page size, KiB | 4 | 8 | 16 | 32 |
| --- | --- | --- | --- | --- |
| `fs_benchmark` create, µs of CPU time, three runs | 11.0, 11.7, 11.0 | 12.9, 10.9, 10.3 | 8.7, 9.5, 8.9 | 8.8, 9.6, 9.3 |
| Its bytes per file of 64 bytes | 227 | 228 | 231 | 235 |
| `btree_benchmark` cold updates per second, one run | 2,970 | 1,920 | 1,650 | 620 |
| Bytes written per such update | 4,100 | 7,700 | 15,300 | 31,000 |
| MB that one master read in 5 s of `studio`, three runs | | 212, 240, 244 | 321, 292, 325 | |

The last row is 20,000 ops/s on 500,000 files, just after a restart with a page cache of 20 MiB. All
five masters shared one disk, which probably set the latency: the p99 of reads was 0.13 to 3.1 s with
8 KiB and 0.74 to 5.7 s with 16 KiB. The target of 10 ms for such a tree was not reached.

16 KiB stays the default, because it is faster while the working set is cached. `tree_page_size`
selects another size.

**A slow restart.** Those trees were written with a cache of 1,000 MiB. The first start with 20 MiB
replayed several seconds of that load, with a working set above the cache, and took 71 s (16 KiB,
4.1 GB written per master) and 45 s (8 KiB, 2.5 GB). Later restarts took 0.5 to 1.0 s.

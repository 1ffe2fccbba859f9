# Deterministic apply and the record schema

**Problem.** Every master runs every operation on its event loop and must compute the same bytes,
whatever pages it has in memory. The targets are 300,000 creates/s and 250 bytes of metadata per file.

## Decisions

| Decision | Reason | Alternative, not built |
| --- | --- | --- |
| An overlay with an undo log per command | Operations are plain synchronous code that may fail or miss a page at any point | Check, then write: each check would be written twice |
| After a miss, run the next 256 commands and roll them back | 100 cold `chmod` commands load in at most 3 rounds (tested) | A prefetch function for each operation |
| Decoded directories and sessions stay cached, and are written once per transaction | A path component costs two hash lookups, not two tree searches | Caching files too: most are touched once |
| The newest results share one record with the session's floor | One record per session and transaction | One insertion and one deletion per request |
| The primary back-reference is in the inode, as an entry offset | No third record and no second copy of the name | A record for every link |
| The name hash is 36 case-folded bits, then 24 exact bits | Lookups are point reads, and spellings are adjacent | A folded hash alone puts all spellings into one bounded record |
| A large punch hides extents by generation | The result is atomic, and writes to the range need not wait | Refusing writes until the removal has finished |
| Tiny appends merge into 2 KiB records, then into 64 KiB chunks | 5,000 appends of 53 bytes leave 6 extents (tested) | Compressing those chunks: LZ4 output may differ between versions |
| Stored errors keep only their code | A reworded message would fork a rolling upgrade | |
| Session expiry counts only time in which entries were applied | One rule covers pauses, stalled disks and quorum outages, also if the expiry commits late | Detecting each of them |
| A holder that renews but ignores a recall is told the next lease epoch | Otherwise one faulty client blocks a rename for ever | Raising the epoch at once would void a lease that it may still use |

## Measurements

`fs_benchmark`: 262,144 files at depths 4 to 10, addressed by full path, 256 sessions, all pages in
memory. One run, thread CPU time, at a load average of 30 on 32 cores, and before the totals journal
was sharded ([directory-totals.md](directory-totals.md)). Repeated runs under such load varied by 70%.
"Applier" includes its reads of the tree. No decision above was measured on its own.

| Operation, batches of 64 | Applier | `Tree::apply` | Page bytes per file |
| --- | --- | --- | --- |
| Create, empty | 7.7 µs | 5.5 µs | 129 |
| Create, 64 bytes inline | 8.3 µs | 6.6 µs | 230 |
| Create, 1,100 bytes in a chunk | 10.4 µs | 7.5 µs | 221 |
| Unlink | 13.4 µs | 8.8 µs | |
| Reclaim the orphan | 2.7 µs | 1.5 µs | |
| `GetAttributes` by full path | 8.6 µs | | |

The size target is met. The speed target, 3.3 µs per create for everything, is missed by a wide margin
in these runs. Batches of 8 and of 512 were no different within the noise. About 43% of the profile
was the search for keys (`memcmp`, `search_key`, `find_frame`, `descend_to_key`, `get_payload`), 7% the
cached path walk and 6% writes to the overlay. Encoding was about 1%, although I had expected it to
matter. Next steps, in order: a cheaper search within pages; letting `Tree::apply` reuse the leaves that
the applier has just found; the first extent inside the inode record.

## Checks

- pjdfstest through a mount of a three-master cluster: 8,798 tests in 238 files, no failure. `scrub`
  was clean after it and after 8 s of the `studio` workload.
- The model test passes 600 seeds, of which 12 run in CI. Its one failure was the model's: it lacked
  the rule that a rename between two links of one file does nothing.

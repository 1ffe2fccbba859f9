# Applying a diff

## Stamps

The starting design splits the receiver's leaves at the bounds of each received range. The two trees
have different leaf bounds, so that would split nearly every touched leaf. Stamps are only upper bounds,
so the receiver raises them on each whole leaf that overlaps the range. A later diff from that node may
then visit one more leaf at each end of a range, and never misses a change. Ranges can arrive in any
order, and merges need no cursor rule, because a merged page takes the higher stamps.

Two planted bugs were caught: raising stamps only when the range has records (by the test of the key
created at 15 and deleted at 25), and dropping the right sibling's deletion stamp when two pages are
redistributed (by the first seed of the replica chain test).

## Speed

`btree_benchmark` produces, encodes, decodes and applies on one thread, from cold 32 MiB caches, with
500,000 files in 16 KiB pages. The load average was 33 to 65 on 32 cores. The target is 500,000
changed records per second.

| Missed changes | Changes/s | Encoded bytes per change |
| --- | --- | --- |
| All 2,000,000 records | 625,000 | 49 |
| 80,000 uniform updates | 58,000 to 114,000 | 61 |
| 80,000 uniform deletions | 48,000 | 468 |

The first receiver read its leaves one at a time. Uniform updates went from 52,000, 43,000 and 37,000 to
79,000, 97,000 and 114,000 per second in alternating runs when it began to request all leaves of a batch
first. The inline key comparison is in the same commit, and the two gains were not separated.

Uniform changes miss the target because they touch every leaf: both sides read the whole tree and the
receiver rewrites it. Uniform deletions also miss the target of twice the changed bytes, because each
leaf with a deletion lists all its surviving keys. Those keys were later front-coded: see [resync.md](resync.md).

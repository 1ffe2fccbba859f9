# The pages that snapshots keep

## Problem

With 78 snapshots and 0.1% of the files changed between two, a tree grew to eleven times its size. A new slave needed another 50 to 60% on top, and each node kept as much again free.

| Part | Cause | Change |
| --- | --- | --- |
| The reserve | Only the pages of all roots together were counted | `RootHistory` counts the head's pages as they are added and released. After a start it first walks the interior pages, if the tree exceeds 256 MiB. The reserve is the live tree plus an eighth, or plus 256 MiB |
| The slave's factor | A diff range is a leaf of the sender, which overlaps two of the receiver. Both took its stamps, and so were copied for each snapshot | A leaf is left alone unless one of its records has changed, or the range has had a deletion |
| The factor of eleven | A changed record of 100 bytes copies a leaf of 16 KiB | None. `status` shows it, and the sizing guide has the formula |

In `SnapshotsOfACopyShareAsManyPagesAsThoseOfItsSource`, the snapshots of a copy took 1.65 to 1.85 times the pages of those of its source, and now take 1.00 to 1.07.

The first guess for the slave was that a resync fills its leaves, so that each later change splits one. But it leaves a sixteenth free, as every split does.

Delta records for old snapshots would remove the factor of eleven, at the price of a second way to read every record. Smaller pages would make the tree deeper for all other work.

A node that must copy a damaged tree needs room for its snapshots too, which the reserve no longer covers.

## History for `watch`

The pages of each checkpoint stay for ten minutes, up to 256 MiB. That limit never applied to a tree below 256 MiB, because each pin's estimate was capped at the tree's size, although
many pins together keep more. The cap is now the size of all pages in use.

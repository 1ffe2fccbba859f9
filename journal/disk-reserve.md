# Deleting on a full disk

## Problem

With 3 million small files on 16 GiB disks, filling the volume and then deleting 60,000 random files took every disk to 0 bytes, for
good. So did a snapshot followed by `chmod -R`. The reserve was 2% of the disk, whatever the tree's size. A deletion frees nothing
until a checkpoint holds it, the checkpoint needs a new page for every leaf that was touched, and random deletions touch nearly all.
Under a snapshot those copies are permanent, and the volume's usage does not count pages at all.

## Options

| Option | Verdict |
| --- | --- |
| Count pages in the replicated usage | Masters agree on records and not on pages, so apply cannot know them |
| Refuse deletions when the reserve is used up, as ZFS does | The operator would have to delete a snapshot first, which may be the backup's base |
| Preallocate the reserve in the page file | Also holds against other programs, but costs a write of the whole reserve, and does not bound what snapshots keep |
| Keep room for one copy of the tree, and refuse what would need a second | Chosen |

A page is copied at most once under a given set of snapshots. So room for one copy of the tree covers every `chmod` and every
deletion, in any order, and none of them has to be refused. Only a new snapshot makes the same pages shared again. It is refused
below a second, lower level, as are the two changes that grow the tree without counting in the usage: a rename to a longer name,
and a hole punch. The gap between the levels lets a volume that has just become full still take a snapshot.

The tree's size includes the pages of its snapshots, because the live pages are not counted separately. For 250 million files the
reserve grows by about 44 GB of 70 TB. A volume of nothing but tiny files loses up to half of its capacity, and three quarters if
its tree is under 128 MiB.

Checkpoints need room too. When the pages since the last one reach an eighth of the available space, apply waits for the next to begin.
With gigabytes free that never happens, since the tree asks for a checkpoint at 128 MiB.

## What failed

The simulator's full-disk run fills disks of 16 to 32 MiB. It rejected four versions that had looked right:

- **Measuring by the clock.** Every 100 ms near the limit was not enough: in 6 of 6 seeds the creates overran the reserve, since a byte of
  metadata costs up to four bytes of disk and the usage counts one. A measurement now also starts when the tree has grown by a sixteenth
  of the space that is left. Pages that are dirty but not written yet count as taken; without that, the test on real disks could not take
  any snapshot.
- **Pins that measured for themselves.** 8 of 8 seeds then failed during `chmod`, with no snapshot at all. The frequent checkpoints made
  it worse: the history for `watch` kept each of their roots until its own next measurement, a second later, and the tree grew from 3.2 to
  7.2 MB in 66 ms. One class now measures the disk and tells the pins and the chunk store.
- **Large chunks that always stop at the reserve.** Changes under a snapshot use the reserve by design. A slave that was behind at that
  time could then never fetch its last chunks, and a replaced disk would not have filled either. That limit now ends while the volume uses its reserve.
- **A fixed allowance for a resync's pin.** Such a pin could keep 64 MiB of pages however full the disk was. In 1 of 54 full-disk seeds a slave
  resynced four times in 1.5 s, each pin kept its own version of a tree of 1.3 MB, and all three masters stopped at 0 bytes. The
  allowance is now at most half of the available space.

## Chunks that waited for the reserve

On a loaded machine, one run in two or four of the test that fills disks of 128 MiB ended with `EIO` instead of `ENOSPC`, or with a node that
never caught up. The logs showed `available_bytes=0` on every master. The capacity is up to a second old, and the disks also hold chunks that the
usage does not count: those of hedged and refused writes, and deleted ones in an open segment. So chunk writes reached the reserve first, and waited there.
The next measurement declared the reserve in use, which lifted their limit, and all of them ran. No checkpoint could finish after that.

| Cause | Change |
| --- | --- |
| A chunk that no transaction refers to waited for space, and later took the reserve | It is refused, one margin above the tree's part. If that leaves no majority, the master waits for the capacity to fall and answers `retry`. The next attempt gets `ENOSPC` from apply |
| While the reserve was in use, missing chunks could take the whole disk | They leave one margin. A peer that has used its whole reserve still has two |
| Each concurrent write measured the disk without counting the others, and one measurement covered 64 MiB | `SpaceBudget` counts the writes in progress, and measures again after a quarter of the remaining space |
| A master that lagged counted a chunk as used and its space as free, which raised the capacity | Chunks that have yet to reach the disk count as taken. The backlog of a restart does not, because it includes chunks that are there |

Answering `ENOSPC` on the masters' refusals would have been simpler, but another copy of the request may commit, and only apply knows that.
The four changes were not tested separately.

## What remains

If another program takes the last bytes of a disk, that node stalls until it has space, as before. A master whose disk is smaller than
those of the majority stops storing large chunks at its reserve, but still stores the data that travels in the log.

## Watchers

Each cursor of `watch` is a snapshot, so every watcher exited as soon as the reserve was in use. Exempting pins would
let them use up the reserve that deletions need. A watcher now waits and asks again. It does not renew its older cursors
meanwhile, because those may hold the very space that is missing.

## Compaction

On a full volume with a snapshot, the compactor copied the same sparse chunks every 2 s for ever, because only apply checked the
space, after the copy. The plan now makes the same check first, and the compactor sleeps until a transaction leaves enough room.

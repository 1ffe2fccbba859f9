# Freeing the pages of old roots

Snapshots, pins, checkpoints and the hidden root of a resync all keep old page versions. Releasing one
must cost time in proportion to what it frees, survive a crash, and need no memory that grows with the
number of snapshots.

## Options

Only the third was built; the first two were rejected on paper.

1. **Reference counts.** Copying an interior page changes the counts of about 250 children.
2. **Deadlists**, as in the starting design. Each list must be stored on disk, in pages that need
   allocation and freeing of their own. A list can name every page of the tree, and abandoning a hidden
   root needs a second mechanism that takes entries back.
3. **Comparison with the successor.** A page version has a fixed key range, because a page that inherits
   a range is rewritten with new stamps. So one descent tells whether the next root still has a page.
   The walk skips each pointer that was born before the previous root or that the next root shares. It
   computes what a deadlist would have stored, and reads no leaf.

With the third, the only persistent state is the list of roots and a bitmap. A crash repeats the walk.
An abandoned hidden root is an ordinary released root. In `SnapshotDeletionReadsOnlyChangedPaths`,
deleting a snapshot that differs in one of 20,000 records reads at most 6 pages.

The prices: the bitmap is written whole at each checkpoint (computed: 460 kB for a tree of 60 GB); the
numbers of the pages of one released root are in memory during its walk; and a damaged interior page of
a released root stops reclamation until the tree is reset, which `verify_tree` reports.

## Cases that need care

Removing the code for each of the first three makes a seeded test fail.

- The successor may be the live tree. A page that the walk found there can die a moment later, so the
  writer records such pages while the walk runs.
- A checkpoint lists released roots, and a restart walks them. A dirty page that is freed during the
  checkpoint must therefore still be written.
- A checkpoint during a resync must list the hidden root, or a restart leaks its pages.
- An abandoned root lacks pages that later roots have, so it must not be the successor in a walk.
  Reclaiming the newest released root first ensures that.

## Disk space

Free pages are reused lowest first. Only those that stayed free for 5 s are deallocated, so a steady
load punches no holes. Up to 8 MiB of them stay allocated, which lets deletions be checkpointed on a
full disk. This reserve is not preallocated: it exists once the tree has freed that much.

# Where a cache keeps its records

## Problem

A cache holds some key ranges, shows one txid, and keeps its content across a restart. A fill races
with the feed: it may arrive from a txid before or after the cache's.

## Options

- **A partial B+tree with a map of covered ranges.** Holds more records than fit in memory, but each
  change to a covered range may read and dirty a page, and the map must be checkpointed atomically
  with the tree. Not built, so the two were not compared by measurement.
- **Ranges in memory, each saved with the txid at which it was valid.** Chosen. The feed never waits
  for a disk, and the file needs no consistency: a restart is the same as a gap in the feed. The
  price is that records are limited by `page_cache_size`, and that a save rewrites all of them, which
  is paced to 4 MiB/s on average.

Retrying a fill until its validity interval contains the cache's txid may never end for a range that
changes in every transaction. So a late fill is advanced through the cache's own feed, and an early
one waits for the cache.

A cache keeps no old versions. Snapshot queries and listings of several pages go upstream, while
their file data is still cached. If many clients build from a snapshot, the slaves take that
metadata load; a range cache per snapshot would remove it.

## Evidence

`ReadNodeRandomTest` compares every answer with a model at the answer's txid, under pauses,
partitions, stalled disks, power loss and wiped disks. Seeds 1 to 160 passed. It fails for
each of three planted bugs: not advancing a late fill, reading an early fill at once, and
revalidating a range that changed.

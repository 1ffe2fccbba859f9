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

## A forked upstream

A cache cannot compute a root digest, so it adopted its upstream's with each transaction and compared
digests only while idle. Records from a forked node therefore survived a change of upstream under load,
a gap in the feed and a restart: no later transaction touches them, so their stamps pass revalidation.
`ForkedUpstreamTest` covers the three cases.

Revalidating everything at each change of upstream would fix that, but would make every failover cost
one request per cached range. Instead each step is checked where it happens:

- A feed batch carries the root digest from which it continues.
- A fill carries the root digest at its txid, which must equal that of the cache's feed.
- Revalidation compares the sum of the record hashes besides the stamps. So a repair is now the same as
  a gap, and keeps the ranges that are right.

A forked master still answers until its next digest comparison, for about one second.

## Evidence

`ReadNodeRandomTest` compares every answer with a model at the answer's txid, under pauses,
partitions, stalled disks, power loss and wiped disks. Seeds 1 to 160 passed. It fails for
each of three planted bugs: not advancing a late fill, reading an early fill at once, and
revalidating a range that changed.

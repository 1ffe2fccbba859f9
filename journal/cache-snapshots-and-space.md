# Snapshots and a full disk on a cache

## Snapshots

A cache holds its ranges at one txid, so it sent each query of a snapshot upstream. At 40 ms from the masters, a warmed tree took 92 ms per file
through `.snapshots` and 1.1 ms otherwise, and failed while the link was down. Only the chosen option was built.

| Option | Result |
| --- | --- |
| Keep the answers of forwarded queries | They depend on the caller and on the exact query, so `cache warm` could not predict them |
| A complete set of ranges for each snapshot | A build that ten snapshots share would be fetched and held ten times |
| Use a live range if its last change precedes the snapshot, and fetch only the others from the snapshot | Chosen. A published build does not change, so one warm copy serves the live tree and all snapshots |

A range that has changed costs two fills, because only the live one tells that it has. A single record is used from a changed range if it is
older than the snapshot. Temporary snapshots count too, so `quorumfs cp` through a cache no longer sends each query to the masters.

The fetched ranges are not saved to the disk, and their digests are not compared as those of live fills are. They are dropped whenever the
cache has to catch up, which a fork causes. The time per file at 40 ms was not measured again; the test reads a warm snapshot with all masters dead.

## A disk that fills before `cache_size`

One task saved the indexes and evicted. Saving waits for the buffered chunks, and those wait for free space, so a full disk stopped eviction for
good. Eviction is now a task of its own, and waits only for a segment that is itself still buffered.

That alone would not evict, since the cache was below its capacity. So the limit follows the free space, measured every 50 ms while chunks
arrive. Reacting to `ENOSPC` was rejected: the range file and other programs need space too, and the first failed write already stalls insertion.
`status` reports the missing space only once the cache has filled half of what it has, or a demo on a small disk would never be healthy.

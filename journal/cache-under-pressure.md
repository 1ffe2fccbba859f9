# A cache node under pressure

## Problem

A cache served its hits slowly while it fetched a new build, fetched a whole chunk for each small read, lost its contents to one scan, and
answered ten times slower than a master once its records did not fit.

## Changes

One run of each version on tmpfs, with unprofiled builds on a machine with a load average over 100. Each row has its own workload, and shows one change.

| Change | Workload | 0.3.0 | After |
| --- | --- | --- | --- |
| Local reads, large fetches and small fetches each have a budget | Hits beside 40 sessions that fetch from an upstream of 170 MB/s: p50, p99 | 3,254 ms, 3,536 ms | 0.8 ms, 10 ms |
| The first three small reads of a chunk fetch only their slice | 3,000 random reads of 4 KiB, for which the mount requested 163 MiB: fetched | 2,404 MiB | 177 MiB |
| Eviction passes over reused segments | 860 MiB of popular files in a cache of 2 GiB, after a scan of 6 GiB: fetched again | 819 MiB | 329 MiB |
| A full cache forwards most point queries that miss | Random `stat` of 1M files, of which a tenth fit: per second | 4,400 to 4,500, which is 0.05 of the master | 29,000 to 34,000, which is 0.43 to 0.49 |

The popular set nearly equals the protected half of that cache, so a part of it was still lost.

## Options for the scan

| Option | Result |
| --- | --- |
| Copy reused chunks forward when their segment is evicted | Not built. Each build is read by many clients once, so all of it would be written twice. The cache could also admit nothing while it copies |
| A probation queue and a main queue | Not built. A new build would get only the probation queue's share before its second reader arrives |
| Pass over a segment of which half was reused, while such segments fill at most half of the cache | Chosen. It copies nothing, and is plain FIFO when everything is reused. Popular chunks that arrived among those of a scan are not protected |

Reuse is counted in bytes, since one sequential reader takes a chunk in several slices. `cache warm` suspends the protection, so that it can still fill the whole cache.

## Options for the records

A fill transfers and decodes a whole leaf, and pins the upstream's root. A forwarded query does neither, and replaces up to two fills. So hits earn the
credits for further fills, and a walk through a new tree, which hits often, keeps filling. Listings and batches use their whole leaves and always fill. So do strict queries, since only a fill is checked against the root digest.

Smaller ranges would hold more scattered files, but multiply the requests of a revalidation. They were not built.

# Change summaries

[The lagging view](lagging-view.md) has replaced this design.

## Problem

A lagging mount [holds each reply](lagging-open-files.md) until its open files are checked up to the observed
txid. A query checks the files that were open when it was sent, and a mutation checks none. The busiest mount of
the studio workload opens a file and finishes a mutation about once per round trip, so its replies, leased lookups
included, waited for another query. At 15,000 ops/s its median was 1.6 to 2 times that of the next mounts.

Likewise, the attributes from a LOOKUP served the following GETATTR or OPEN only while the observed txid was
unchanged, which on such a mount is rare.

## Options

| Option | Result |
| --- | --- |
| Mutations carry the list of open files too | Not built. It still misses each file that is opened while a request is in flight |
| A reply waits only for the txid that it shows | Not built. Every cached answer would need its txid, and a mistake breaks P4 |
| A response lists all inodes that changed since the client's txid, if they are few | Chosen |

The list was first rejected because it grows with the cluster's write rate. But it also shrinks with the client's
request rate, so it is short for exactly the mounts that need it. A node builds it from its feed, keeps no state,
and omits it beyond 512 transactions and records, a first guess. The client uses summaries only as proof that a file
is unchanged. A gap or a listed inode falls back to the explicit check.

## Results

The studio workload through 14 mounts at 15,000 ops/s for 4 s, with 300,000 files, no faults, and the nodes **on
tmpfs**, because other work saturated the disk. The builds alternated. The host withheld 0.5 to 7 of the 32 vCPUs,
so the query counts are better evidence than the latencies.

| Build | Queries/s | Median of the `heavy` clients, ms | p99 of reads, ms | p99 of mutations, ms | Stolen vCPUs |
| --- | --- | --- | --- | --- | --- |
| Before, `e8b2516` | 29,600 †, 31,300, 30,400 | 438, 9.2, 5.1 | 533, 29.7, 13.8 | 541, 30.0, 14.5 | 7.0, 1.8, 0.5 |
| Summaries | 26,700, 25,400, 25,400 | 14.2, 3.5, 3.4 | 52.2, 13.6, 12.7 | 49.2, 12.2, 11.0 | 5.5, 1.7, 1.5 |
| Also 2,039 recent lookups, not 61, with one timeout ‡ | 25,300, 25,200, 25,000 | 3.4, 3.2, 3.2 | 14.5, 12.3, 14.2 | 13.1, 10.2, 13.2 | 1.5, 1.2, 1.4 |

† It completed only 13,600 ops/s. ‡ This build also has unrelated commits.

Summaries save about 17% of the queries. The last row is within the noise. It is meant for a saturated mount, where
GETATTR and OPEN were still up to 29% of the queries; that case was not measured again. The cost of summaries to
nodes with 1,800 mounts was not measured either.

## Not built

Summaries could validate a cache of names, as they now do attributes: a lookup holds while its parent and its file
are unchanged. Lookups were 53 to 75% of the busiest mount's queries.

# Fetching ahead

## Problem

A build is published once and fetched hundreds of times. `c021cf0` sent 2.2 queries per file for `cp -r` out of a strict mount, and 4.5 out of a
lagging one. With a round trip of 2 ms, 1,000 files of 4 KiB took 7.1 and 21.1 s.

## Design

One query, `FetchInodes`, returns many directories with their children's attributes, or many files with their data. The client plans each batch from its
cached tree and the order of the calls so far: by inode number as in `cp`, by name as in a manifest, or by offset as in `find`. It spends a credit of
bytes that only use earns. That bounds the waste of any pattern, with no rule that tells a walk from random reads.

Unless stated, the figures are from one 32-core machine on Linux 7.3, **with a load average of 30 to 130 from other work**, and from builds without
profile-guided optimization. The counts repeat, but the times varied up to threefold.

| Job | Queries per file, lagging | Strict |
| --- | --- | --- |
| `cp -r` of 3,000 headers; again | 0.01; 0.00 | 0.15; 0.00 |
| `find -printf %s` of them | 0.00 | 0.01 |
| `tar c`; `grep -r` of Python's library | 0.06; 0.04 | 0.23; 0.19 |
| A sorted manifest of the `uneven` tree; the same with 8 processes | 0.10; 0.20 | 0.58; 0.62 |
| A shuffled manifest of Python's library | 0.40 | 0.31 |

Started again from the mount, the compiler `cc1` makes no query (25 the first time, and 87 on a strict mount). Neither do 5,000 reads of 16 bytes of it.

Seconds for 3,000 headers, in two runs. The first was before the changes of the next section.

| Job | Now | `c021cf0` | MooseFS |
| --- | --- | --- | --- |
| `cp -r`, lagging | 2.77, 1.21 | 8.91, 4.63 | 4.43, 4.30 |
| The same again | 1.13, 0.49 | 3.18, 2.85 | 2.13, 2.11 |
| `cp -r`, strict | 2.69, 1.52 | 5.76, 5.43 | 13.98, 3.97 |
| `cp -r`, writable lagging | 3.89, 0.66 | 11.96, 5.29 | 7.89, 3.35 |
| `find`, lagging | 0.10, 0.09 | 1.09, 0.88 | 0.38, 0.25 |

Eight other programs on two other trees ran once, also before those changes. Their geometric mean was 2.0 times MooseFS's speed on a lagging mount, and 1.7 on a
strict one. The worst were eight parallel `cksum` processes (0.67 and 0.59) and `du` on a strict mount (0.76).

On eight real machines, `cp -r` of 1,000 new files of 4 KiB took these seconds. The fourth run came after a test of streaming, and only it counted the
queries and commits. The round trip was not measured again, and `c021cf0` did not run beside it.

| Directories | Lagging | Requests | Strict | Requests |
| --- | --- | --- | --- | --- |
| 1 | 0.42, 0.37, 0.36, 0.72 | 12 | 0.77, 0.73, 0.71, 1.55 | 36 |
| 100 | 0.38, 0.48, 0.33, 0.63 | 11 | 1.09, 0.96, 0.62, 1.34 | 42 |

## Many threads

The guess was that 128 threads on a deep tree would gain as `cp` did. The first run was level with `c021cf0`. The kernel answered most `stat` calls, but the
daemon's one event loop was saturated. The tree's 175 MB exceed the cache of file data, so Zipf-distributed reads keep missing.

| Cost in the loop | Change | Gain by itself |
| --- | --- | --- |
| 5% for two notifications at each open, which also ended the kernel's caching of the attributes | Skip them if the kernel's inode never had other attributes | 6.4 upcalls per file of `cp -r` became 5.4, with and without `default_permissions` |
| 11.5% for plans, and 8% for storing fetched data | With no known order, a plan ends at a file whose last prefetch was evicted unread | 7.6% and 3.4%, in a profile of only 260 samples |
| Each miss still made a plan | With no known order, an empty plan skips the next ones | Not measured alone |

Operations per second through two lagging mounts, alternately, for 2 s each. "After" also includes the other commits of that half hour.

| Before | After | `c021cf0` | MooseFS |
| --- | --- | --- | --- |
| 48,393, 28,104, 25,414 | 64,594, 82,118, 45,806 | 43,176, 18,513, 16,974 | 19,334, 12,051, 14,622 |

A later run of the same build gave 62,129, against 60,131 for `c021cf0` and 30,818 for MooseFS. So the ratio to MooseFS is between 2 and 4.4, where the target is 6,
and the gain on `c021cf0` is uncertain. A read still takes OPEN, READ, FLUSH and RELEASE, and each listing grants all its entries again (10% of the loop).

**A shared build cache gains nothing.** Its directories keep changing, so a strict mount gets no lease on them. A hit then waits for a lookup, for the commit of the
open file's lease, and for the read's query. An operation takes 2.3 queries and 0.97 commits, against 2.5 and 0.93 for `c021cf0`. One run gave 8,678 per second,
against 9,733 for `c021cf0` and 10,710 for MooseFS. [renamed-files.md](renamed-files.md) continues from here.

## Fetches that added nothing

A plan fetches a directory again if the cache has lost half of a sample of its children. Under a lease, three kinds of children are missing for good, so each plan
fetched their directory again: subdirectories under a lease on files, hard links, and names that the mount itself has removed. In one run of `bench builds`,
1,197 of 2,061 batches fetched the same parent of all builds. The sample now skips the first and third kinds, and a fetch that the cache could not keep is not repeated.
In the simulator, removing 300 files takes 3 queries instead of 44, and looking up 100 subdirectories 100 instead of 136.

## The price

From `scripts/benchmark fetch_price`:

| Price | Limit | Result |
| --- | --- | --- |
| A cold random read of 4 KiB, alternately with `c021cf0` | 1.2 times as long | 687, 864 and 589 µs, against 1,171, 1,537 and 1,886. An earlier pair was level, at 754 and 764 |
| Its bytes | 3 times as many | 9,750 against 4,720 |
| p99 of the delay until a change shows | 100 ms | 12.2, 12.9 and 13.4 ms |
| CPU time of an idle mount, 25 s after a walk of 300,000 files that took 11.7 s | None | None in 5 s. It was 1.2% of a core directly after the next row's walk |
| Peak memory over a walk of 5 million files, one run | 256 MiB | 165 MiB, with 0.0125 queries per file. It took 1,381 s, and plans took 13% of the loop in a root of 22,000 directories |
| A cache's cores for 5,000 unrelated creates/s; for 1,800 sessions that make one request a second; for both. One run | No growth | 0.04; 0.88; 1.00. It sent 22,565 updates in 5 s without the creates, and 22,124 with them |

Those sessions watched 3.4 million inodes after some 40 requests each, because each spends its initial credit. The sessions draw from one tree, so their parts overlap.

## One build for 1,800 sessions

Forty client machines with 45 library sessions each read one new file of 16 MiB from 40 cold caches, each on a machine of one core. That is 30.2 GB.

| Limit of each cache | Seconds until the last session finished | Share of the network's limit |
| --- | --- | --- |
| None. Plain TCP sent 270 MB/s, with all of the core | 8.8, 8.2, 8.4 | 32-34%. Each core was saturated at 150-170 MB/s, with TLS |
| 500 Mbit/s | 19.6, 21.4, 27.7. The median machine took 15.2, 17.2 and 15.9 | 62%, 56% and 44%; 79%, 70% and 76% for the median machine |

The target of 80% is missed. Without the limit, no chunk was sent twice. With it, 6% were, one cache counted 2,284 TCP timeouts, and caches changed their upstream.
**One of those 86,400 reads failed**, after 10 s without a response. Its cause was not isolated. Pacing the responses of a saturated cache was not tried.
One cache with four cores served 46 sessions at 490-540 MB/s in its best second, where plain TCP sent 620. Its runs also ended with a few slow connections.

### With two cores for each cache

Fifty client machines with 36 sessions each fetched the same 30.2 GB from 36 caches with two cores and four with four. Without a limit, the slowest machine took 4.4, 3.2, 4.0 and 3.2 s,
and the median one 2.0 to 2.6 s, which is about 330 MB/s from each cache. The machines' starts were up to 5.6 s apart in those runs, so they overstate the rate.

At 500 Mbit/s for each cache, the limit allows 12.1 s. Each machine's time counts from its own start, and the starts were at most 1.2 s apart. The first two rows alternated.

| Client | Slowest machine, s | Share of the limit | Chunks sent twice | Failed reads |
| --- | --- | --- | --- | --- |
| Unchanged | 17.2, 16.4, 16.2 | 70-75% | 20-22% | 0, 2, 4 |
| A transfer stays with a silent cache for four times the recent peak latency, at most 3 s | 14.2, 15.2, 14.2 | 79-85% | 4-6% | 1, 0, 2 |
| Also asks a master after two thirds of the timeout | 14.2, 14.4, 14.5, 15.7, 14.3, 14.3 | 83-85%, and 77% once | Not counted | None |

The queue of such a link holds 50 ms, about one packet of 60,000 bytes for each connection. So it drops packets, and each cache counted 500 to 1,100 TCP timeouts. A cache then
misses a probe while it works at its limit. The hedge timer needed several of a session's 16 reads to learn that latency, and each failover repeated a megabyte on another saturated cache.
The price is that a client whose transfers were slow needs longer to leave a cache that has really stopped.

The failed reads had waited for a third of the timeout on one stalled connection, and then again on other caches. Only two stalls in a row led to a master, and a missed probe in between did not count as one.

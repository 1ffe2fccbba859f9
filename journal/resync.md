# Resync from several sources

## Problem

A returning node should read its diff from several peers, but under load no two peers are at the same
txid, and a stage can be verified only against one root digest.

## Options

- **Each source serves its own newest root, and a last pass from one source evens them out.** Needs a
  base txid per key range, and a rule for a snapshot between two sources' txids. Not built.
- **Ask all sources to pin a txid 128 transactions ahead.** Chosen. Under load all reach it within
  milliseconds; when idle they time out after 30 ms at the same newest root. The receiver uses the
  largest group that agrees, so when one source fails the others continue its ranges.

A fixed partition of the keys would cost one request per part for a tiny diff, and put clustered
changes into one part. The transfer starts with one range and splits what a batch leaves over.

The receiver does not spool the log. It runs further passes under the hidden root until one takes at
most 250 ms or they stop shrinking. That needs no disk space and transfers a record that changed many
times once, but converges only if the diff is faster than the rate of distinct changed records.

## Results

Simulator, two sources, 12-byte keys and 100-byte values, all pages cached. CPU time is that of the
sources and the receiver together, without TLS, in three runs on a loaded machine.

| Case | Pages visited | Bytes sent | CPU time |
| --- | --- | --- | --- |
| Nothing missed | 0 | 66 | |
| 40,000 adjacent records of 250,000 changed | 331 | 4,692,242 | 45, 30, 56 ms |
| 40,000 evenly spread records of 250,000 changed | 1,813 | 4,742,238 | 83, 58, 87 ms |
| 3 forked records of 100,000, found by range digests | 9 | 82,945 | |

The changed records are 4,480,000 bytes. These cases have no deletions, which add surviving keys.

## The Return scenario

`tests/system/test_resync.py`, with real processes. The changes are 40% overwrites, 20% deletions, 20%
creates, 10% renames and 10% mode changes, with a directory move in every 199 and a snapshot halfway.
Pages are those that the sources visited. One run each, with about eight runnable threads per core, so
the times say little.

| Case | Pages | Records | Bytes | Start to serving |
| --- | --- | --- | --- | --- |
| Nothing missed | 0 | 0 | 0 | |
| 40,000 clustered changes to 250,000 files | 1,436 | 85,146 | 4,940,284 | 1.8 s |
| The same, plus the changes of a closed-loop load | 5,502 | 148,827 | 8,526,166 | 4.2 s |
| 40,000 evenly spread changes | 4,142 | 89,772 | 10,444,235 | 1.6 s |
| The same, plus the load | 14,302 | 162,487 | 13,774,120 | 5.8 s |
| Empty disk, under load | 10,166 | 974,842 | 48,789,970 | 7.8 s |
| 400 clustered changes to 50,000 files | 23 | 1,195 | 62,214 | 0.7 s |
| The same to 500,000 files | 25 | 1,324 | 61,241 | 1.0 s |
| 400 spread changes to 50,000 files | 506 | 1,362 | 423,912 | 0.9 s |
| The same to 500,000 files | 712 | 1,361 | 460,765 | 1.6 s |

Spread changes send twice the bytes for the same records, because each leaf with a deletion lists its
surviving keys.

The comparison of two tree sizes failed at first, in two ways:

- From 25,000 to 250,000 files, spread changes went from 350 to 727 pages, a factor of 2.08. In so small
  a tree several of the 400 changes share a leaf, so the factor of two holds only from a larger size.
- Clustered changes cost 21 to 169 pages, whatever the size. The probable cause is that the missed
  transactions also settled directory totals of the preceding creates. The test now settles them first.

Both are changes to a failing test, so a model that did not make them ran it once at the sizes of the
requirement (`-k tenfold --full-size --timeout 0 -rP`, commit `b4c8ab1`):

| 400 changes | Files | Pages | Records | Bytes | Start to serving |
| --- | --- | --- | --- | --- | --- |
| Clustered | 250,000 | 30 | 970 | 77,751 | 0.71 s |
| Clustered | 2,500,000 | 32 (1.07x) | 1,136 (1.17x) | 70,383 (0.91x) | 0.41 s |
| Spread | 250,000 | 637 | 1,210 | 547,119 | 0.68 s |
| Spread | 2,500,000 | 916 (1.44x) | 1,169 (0.97x) | 477,954 (0.87x) | 0.82 s |

The requirement holds. The default sizes give nearly the same factor for spread changes, 1.41, and a
diff that walked the tree would give 10, so they are a fair substitute. The figures exclude the totals
of earlier changes; a master that stops right after a burst of creates also receives those.

## Speed

**Problem.** Spread changes came at 154,000 records/s and 182 bytes each, and foreground p99 rose fourfold.

| Change | Reason | Its own gain |
| --- | --- | --- |
| Front-coded surviving keys, in one string per range | They were two thirds of the bytes | 176 to 111 bytes per spread record, and 83 to 68 per clustered one. A record of a full walk takes 54 |
| The source yields after 128 KiB of leaves | One batch scanned up to 2 MiB on its event loop | Not measured alone |
| The receiver writes its pages during the transfer; its file grows ahead; the source reads 8 leaves ahead instead of 32 | The final checkpoint wrote all pages while the node waited | On a busy machine, with a million files: 4.1 and 3.8 s to 3.5 and 2.9 s, of which the end fell from 1.5 to 0.5 s. Two later runs took 4.0 and 4.2 s |

`resync --files 4000000 --rate 20000` on a quiet machine, one run each:

| Case | `4a32a48` | `a797fe2` |
| --- | --- | --- |
| Clustered: bytes, time | 107 MB, 2.15 s | 97 MB, 2.78 s |
| Clustered: foreground p99 before, during | 1.5, 4.7 ms | 1.6, 16.1 ms |
| Spread: bytes, time | 233 MB, 7.03 s | 154 MB, 6.23 s |
| Spread: foreground p99 before, during | 5.4, 12.9 ms | 2.2, 9.9 ms |

So only the traffic clearly improved, and **the clustered run became worse**. A pure log replay raised p99 to 37 ms.
[resync-latency.md](resync-latency.md) has the causes.

Spread changes stay slow because their cost is per leaf. With a million files, 314,000 records made the receiver read
12,000 pages and write 19,500. Comparing surviving keys has about a fifth of its event loop, and the rest is flat.
On a freshly started cluster, first touches of memory had over 40% of all samples. Deletion stamps between adjacent
records would remove the key lists, but change the page format and the inheritance of stamps; they were not built.

## The largest tree

The figures for 25 million files in [scale-runs.md](scale-runs.md) are single runs of `2e554bd`. The load lasted 30 to 110 s, always
longer than the return. Before the limit on queued page I/O, clustered changes took 14.7 s and raised p99 from 2.7 to 28 ms.

For spread changes the stage of the missed snapshot took 21 s. No request named the target meanwhile, so its
pin expired after 15 s and the pass failed. The next pass kept the stage, but four such passes would have discarded
all work. The receiver now renews the pin during a pass.

Spread changes send 2.5 times the bytes of their records' keys and values, and clustered ones 1.4 times. A full walk
sends 1.2 times, so the rest is surviving keys and range bounds. Only deletion stamps between records would remove it.

## Spread changes against a full walk

With 25 million files, spread changes took 43 s and a full walk 37 s. That comparison was **an error of the benchmark**: it deleted
the snapshot before the full walk, which then had one stage instead of two. The empty disk now receives the same tree.

The following is a slave that missed 480,000 spread changes and a snapshot in 3 million files. It and its one master have 128 MiB of
page cache each and share a disk, without foreground load but beside other jobs.

| Case | Time | Records/s | Source's page reads | Receiver's reads, writes |
| --- | --- | --- | --- | --- |
| Diff | 3.07, 3.62, 3.65 s | 264,000 to 314,000 | 56,000 | 53,000, 53,000 |
| Diff, with 2 MiB in each device queue instead of 256 KiB | 3.31, 3.24 s | 295,000 | 56,000 | 52,000, 56,000 |
| Full walk, right after the first diff | 4.53 s | 2,130,000 | 74,000 | 28,000, 59,000 |

So the diff is faster, but **misses 500,000 records/s**. A visited leaf yields 17 records for 48 KiB of disk traffic, so that
rate needs 1.4 GB/s from the one disk. The receiver's loop works for 58% of the time, and half of that is the surviving keys. The
source's works for 31%. The deeper queue alternated with the last two diffs and gained 10%, which does not pay for [its latency](resync-latency.md).

## Known costs

- If all sources of a stage are away for longer than their [pins](pins.md) last, that stage starts again; finished
  snapshot stages are kept.
- A frozen source holds its ranges for the 5 s request timeout.
- One unreadable page costs a copy of the whole tree, because pages differ between nodes.

# A lease on the renamed files of a changing directory

## Problem

In a shared build cache, every mount keeps replacing names in the same directories, so no lease on those names survives. A hit on a strict mount
waited for the cluster three times: the lookup's query, the commit of the [open file's lease](open-file-leases.md), and the read's query. In a
trace of `bench build-cache` with 128 threads on five mounts, 25 threads waited in OPEN and 19 in READ, on average.

**Roofline.** With 15% writes, a version of an entry is read 5.7 times, or 1.1 times by each mount. So a lease on one name or one file cannot repay
its commit, and a read needs one strict query. A store needs three commits, and two queries for its rename. That is 1.15 queries and 0.45 commits for
each operation, and 7.3 upcalls, or 12.5 where the kernel checks permissions.

## Options

| Option | Outcome |
| --- | --- |
| Answer reads from the contents lease | Rejected. That lease is told of a write after its commit, so one host could `read` old bytes after another has read the new ones. The first open would still commit |
| A lease on the data of all files of a directory, without its names | Rejected. Each write of a temporary file would recall it |
| The same for the files whose change time differs from their modification time | Rejected. A `chmod` before the last write, or a `touch` of a cache hit, would recall it |
| The same for the files that have been renamed | Chosen. Programs rename a file when it is complete, and one bit of the inode records that |

The scope lies between the binding and the directory, so grants, recalls and suspensions work as for the others, and a request for a suspended wider
scope returns it. The price is that a write to a renamed file now also recalls a lease on its directory's names.

| Case | Rule |
| --- | --- |
| A file is unlinked or replaced, which recalls nothing | It stays covered, since an orphan keeps its last parent. `stat` always asks a master |
| It may be reclaimed before the `open` | The cached version serves only if its lookup is not older than the session's watermark |
| An own change names the file by a path | Nothing tells which file that is, so the whole directory's files lose their coverage until their next lookup |
| The kernel asks for its mode during an `open` | The lease answers if `/proc` shows that call, as for [directories](shared-directories.md) |
| Its data is not cached | The lookup brings it, unless it returns the same inode as last time, or callers have stopped reading what they look up |

## Results

Each rate is one run, directly beside one of the row above it.

| Step | Queries; commits for each operation | ops/s, against the row above |
| --- | --- | --- |
| Before | 2.44; 1.05 | |
| The lease | 1.86; 0.54 | 13,259 against 10,956 |
| Data with the lookup | 1.55; 0.56 | 14,669 against 13,541 |

That is far less than the waits suggested. [strict-mount-runs.md](strict-mount-runs.md) has the reason, and further runs.

## Planted bugs

| Bug | Failing seeds of 18 |
| --- | --- |
| No change recalls the lease | 14 |
| An own change keeps the cached version | 12 |
| The change of an orphan recalls nothing | 1 |
| A move to another directory recalls nothing | 0 |

Random runs rarely reach the last two cases, so `RenamedFileNameChangeTest` has each of them.

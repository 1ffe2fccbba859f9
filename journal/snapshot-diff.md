# From changed records to changed paths

The tree's diff yields records, and for a deletion only the keys that survive. Users want paths, renames
included, in under 100 ms for 100 changes in 10 million files. The options were compared by reasoning;
only the chosen ones were built.

| Option | Fault |
| --- | --- |
| Descend into the directories whose `last_change_txid` is newer | One change in a large directory lists all of it, and a moved tree looks removed and added. |
| Compare changed directory entries | The halves of a rename lie far apart, so pairing them needs unbounded memory. |
| **Compare the links of each changed inode in both roots** | The output is in inode order, and `--path` only filters. |

Every link change rewrites the inode, and its back-references give both names of a rename at once. The
position is a key and a link index, so a page is an ordinary query: retries, failover and forwarding by
caches needed no new code. For the same reason "now" is a temporary snapshot and not a root pinned on one
node. That costs a session and two commits, and needs a quorum.

Filtering by the caller's permissions would need a rule for each of two trees and would still leak the
amount of change. So the query needs uid 0 after squashing, and an admin credential.

## Measurement

One master, 9,564,652 files in 299,922 directories, and 100 changes at random locations (25 each of
append, rename, unlink and create), which give 175 lines. Wall time of the whole command in ms. The
machine's load average was over 120 and its disk was saturated by other work.

| Command, 15 runs | Minimum | Median | Maximum |
| --- | --- | --- | --- |
| `snapshot list`, for the cost of starting and connecting | 37.7 | 44.4 | 47.7 |
| `diff a b` | 50.1 | 55.8 | 64.9 |
| `diff a` | 56.2 | 66.1 | 89.5 |

An earlier set without prefetching, at load average 170, had medians of 72.8, 79.0 and 93.7 ms and a
maximum of 201.5 ms.

The first diff after a restart of the master reads 528 pages and misses the target. Reading one file
at a time took 284, 261 and 349 ms. Prefetching the pages of 32 files together took 202, 232 and 218 ms,
in alternating runs. It looks up each path twice; that cost was not measured on a large diff. The
producer still descends into one interior page at a time, which may explain the rest.

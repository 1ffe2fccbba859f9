# Backup streams

The options were compared by reasoning; only the chosen one was built. Its throughput is not measured.

| Option | Fault |
| --- | --- |
| Send raw records and chunks, like a resync | Atomic, and keeps inode numbers and clones. But the receiver bypasses the log, cannot hold anything else, and needs the sender's record format. |
| Send a tar file of the changed paths | A renamed directory is sent again in full. |
| **Send operations derived from the path diff** | A restore is not atomic, and clones lose their sharing. |

Renames depend on each other: two names can be exchanged, or a directory moved below its former child.
Instead of ordering them, the receiver first moves every renamed link to a staging directory. What
remains is a subgraph of the final tree, so the links can be attached concurrently, with no cycle and no
name conflict. That costs a second rename for each. The sender runs the diff three times, once for each
phase, instead of holding it in memory.

The clusters number their inodes differently. The receiver stores no mapping: it resolves a file's old
path in its own snapshot of the base. It keeps only the changed directories' numbers in memory.

There is no rollback to a snapshot, so a stream that fails halfway ends the chain. `receive` therefore
reads a file twice, and tries out the snapshot's name before it changes anything. A resumable receive is
the main thing missing for very large volumes.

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

## Resuming

In the first version a stream that failed halfway ended the chain, which meant a new full stream.

| Option | Fault |
| --- | --- |
| Clone the base and start again | Visits every file of the volume, and changes inode numbers. |
| Store an offset in the stream | The records of a batch run concurrently, so the last batch needs idempotence anyway, and a stream that is sent again must be identical. |
| **Make each record idempotent** | The whole stream is read again, and the changed extents of old files are written again. |

A repeated record fails with `ENOENT` or `EEXIST`, which a resumed attempt accepts. The removals are the
exception: once the second phase has begun, a removed name may belong to a new file. A snapshot between
the phases therefore says that they are done. It also still shows each new directory in the staging
directory under the sender's inode number, so the mapping needs no storage of its own. A new file that
has the sender's size and modification time is complete, because the metadata follows the data.

An earlier snapshot says that this stream, and not a user, has changed the directory. That removed the
check that refused a second concurrent `receive`, so a lock now excludes it. A process that is paused
until its session expires loses the lock; that case is not tested.

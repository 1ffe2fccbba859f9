# Paths of any length in a diff

A diff failed as soon as one changed path passed 64 KiB. Any user can nest 260 directories with long names, and
that stopped every backup, and every `watch` and `diff` of other paths too.

| Option | Fault |
| --- | --- |
| Refuse such a depth in `mkdir` and `rename` | A rename would need the depth of the whole subtree, and old volumes may hold such paths. |
| Skip those files | A backup would silently lack them. |
| Raise the limit to that of a frame | 8,000 directories pass the limit of a backup record, and the stream grows with the square of the depth. |
| **Abbreviate the path as a prefix, the parent's inode and the name** | A consumer cannot open such a path, but no system call accepts the whole one either. |

The prefix is at least as long as the query's path, so selection works unchanged. A full backup needs only the
name and the parent. An incremental one identifies a file by its path in the base, so the sender declares the
ancestors of an abbreviated path once, each by its parent and name.

Finding the prefix still walks to the root, in steps of 64 KiB with a yield between them. The cost for a chain of
directories therefore grows with the square of its depth.

# Quotas for xattrs and files without a name

A quota counted only the sizes of named files. So 64 empty files with 32 KiB of xattrs each, or one unlinked open file, took any amount of space under a limit of 1 MiB.

| Problem | Option | Result |
| --- | --- | --- |
| Xattrs | Count all their bytes | Each ACL and each attribute of Samba would change `du`, and the marker of `rm` would fail in a full directory. Released data would need a pass over all inodes |
| | Count what exceeds 4 KiB, and store the charge in the inode | Chosen. Ordinary files keep their records, and old xattrs count from their next change |
| Orphans | Keep them in the usage until they are freed | Deleting would make room only seconds later, and `sync` could not replace a file in a full directory |
| | Check each orphan against the remaining room | No new record, but any number of them passes |
| | A second counter, and twice the limit for the sum | Chosen. An orphan counts once it grows, or when its reclamation finds it open |

The first version added the charge to the size in the totals. The restore of an old backup then failed, since it compares those with the sender's. They now have a field for it.

An orphan stores its quota's directory, since its own can be removed or moved. Only the nearest limit of size counts it. None of this was timed: a volume without quotas does no more reads or writes.

`statfs` walks the ancestors on the node, and only while the volume has a quota.

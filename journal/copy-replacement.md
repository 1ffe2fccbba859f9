# How `cp` replaces a file

The first copier unlinked the old file, created the new one under its final name and then wrote it. Three
faults followed from that order. A quota or a signal left a partial file and no old one. A source that was
the destination itself, seen through a mount, was unlinked after its first megabyte had been read, so every
larger file was emptied. And a reader could open a half-written file.

Small files without xattrs have since got a way that needs no staging: see [sync.md](sync.md).

## Staging

The options were compared by counting mutations and by asking what SIGKILL leaves. They were not timed.

| Option | Mutations for a small file that replaces another | Fault |
| --- | --- | --- |
| Unlink, then create (before) | 4, of which one fails, and the data is sent twice | Loses the old file. |
| A random temporary name, then rename | 3 | SIGKILL leaves up to 256 partial files, one for each worker, and they count toward the quota for ever. Both versions must fit in the quota. |
| A temporary name derived from the final one, which the next run reclaims | 3 | Two copiers share that name, and one can rename the other's partial file into place. |
| Write to an open, unlinked file, then clone it to a temporary name and rename | 6, and one more for each 64 MiB | Needs no change of the servers, but only shortens the time in which litter exists. |
| **An unnamed file, and a link that replaces** | 3 | Needs new semantics, so the temporary name remains as a fallback. |

An unnamed file is an orphan that its session has open, so the existing reclamation frees it when the session
ends. It does not enter the orphan queue until then. The first sketch queued it like any orphan and had
reclamation skip a file that was linked meanwhile. That is wrong: after a second unlink, the old queue entry
would free the file before the watermarks had passed that unlink.

Quotas count only named files. The link therefore charges just the difference in size, and a 3 MiB file can
replace another under a 4 MiB quota. But the refusal would come only after the whole upload, so the create
carries the expected size and checks it first.

A new file of up to 1 MiB is not staged, because one `Create` carries all its data. It takes two mutations, as
before, and a lookup first if its directory already existed. A local file uses `O_TMPFILE` and `linkat`.
Linux has no link that replaces, so a complete local file has a temporary name between two system
calls. Mounts and NFS lack `O_TMPFILE` and use the temporary name throughout. SIGINT and SIGTERM remove it.

These are the requests for each of 5,000 files of 4 KiB in 50 directories, from the masters' counters:

| Copy | Mutations and queries before | After |
| --- | --- | --- |
| In, new names | 2 and 0 | 2 and 0 |
| In, over existing files | 4 and 1 | 3 and 1 |
| Out, new names | 0 and 2 | 0 and 1 |
| Out, over existing files | 0 and 3 | 0 and 1 |
| Clone | 3 and 1 | 4 and 0 |

The fetch no longer asks for the xattrs of a file that has none. But it took 1.7 to 2.2 s of the client's CPU
time where it had taken 1.2 to 1.8 s, on a busy machine whose elapsed times varied too much to compare. A profile
showed `O_TMPFILE`, `linkat` and the wake-ups of worker threads. The mode and times of a small file are now set in
the call that creates it, which removes one wake-up; the figures include that.

Before `upgrade finalize`, the servers answer `not_supported` and not `version_mismatch`. The router takes the
latter for a fault of one node, tries the others, and reports a timeout if a hedged copy is still in flight.

## Overlap

With staging, no overlap can destroy a file's contents. It is still refused, because a directory copied into
itself grows without end, and a symbolic link can replace its own target.

| How to recognize a local path as a file of the volume | Fault |
| --- | --- |
| The mount table's source, and the configuration that it names | A container sees the mount but not that file. |
| Equal inode numbers on a FUSE filesystem | Two clusters number their first files alike, so a migration would be refused. |
| Equal inode numbers and change times | A lagging mount or a busy directory hides the overlap. |
| The volume's random identity | An upgraded volume has none before `upgrade finalize`. |
| **The mount answers an xattr with a checksum of its certificate authority** | Misses a mount that is exported again, as by Samba. |

The xattr is read once for each device, so bind mounts need nothing more. The ancestors of the destination
come from the cluster, because a bind mount hides them.

## One transaction

A fetch or clone pins the tree. Checking the source's `last_change_txid` at the end would have needed no pin,
but could only fail, and would fail for every tree that is in use. A local source cannot be pinned. Each read
checks the file's inode, size and modification time instead, so a file that changes is reported and not
published.

## Metadata that cannot be kept

`cp -a` ignores a refused `chown` unless it runs as root, and ignores refused xattrs always. The copier follows
the first rule, or no ordinary user could fetch a build that another user published. It does not follow the
second, because a lost ACL or capability changes what the file permits. Only the SELinux label is exempt, since
every file on such a host has one.

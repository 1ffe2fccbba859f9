# ACLs, and one copy of the permission rules

## Problem

The release had no ACLs, and that widened access. The group bits of a file with an ACL are its mask, so
a 0600 file with one user entry has mode 0660. `mv` and `quorumfs cp` copied that mode, dropped the ACL
and exited with 0, and the whole group could read the copy. The rules also existed three times, in the
servers, the client's lease cache and the mount, and ACLs would have had to be added to each.

`protocol/permissions.h` now holds the rules as functions of a caller and a file. `fs/` only adds the
reading of records, and the client only asks whether an answer is certain.

## Who enforces them

| Option | Result |
| --- | --- |
| The kernel, by `FUSE_POSIX_ACL` | It implies `default_permissions`: 17 upcalls instead of 9 at depth 8, and one more for each component that the caller does not own, because the kernel forgets an ACL with every GETATTR. The library would stay unchecked |
| The servers | Chosen |

Without that flag, 6.1 passes `system.posix_acl_*` on like any xattr, unvalidated. 6.12 parses and
validates it, and marks the inode `ACL_DONT_CACHE`. Neither caches it, and neither changes the mode, so
the server does all of that. `FUSE_DONT_MASK` brings the umask separately, since a default ACL replaces it.

Where the kernel checks permissions for another reason, the flag must be set. Otherwise it would take
the mask for the group's bits, and deny every named user.

## Where they are stored

| Option | Result |
| --- | --- |
| In the inode record, and in `Attributes` | Results of mutations are stored in records of at most 2,200 bytes, and an ACL can have 4 KiB. A page of 4,096 entries could exceed a frame |
| A table of distinct ACLs, with an ID in the inode | Small, but it needs reference counts, and its own code in backups, diffs and caches |
| As xattrs, with two flags in the inode | Chosen. Snapshots, backups, diffs, accounting and reclamation already handle xattrs |

The codec omits the flags while they are false, so a file without an ACL has the same bytes as before, and
costs no read. The price is that a client cannot decide for a non-owner from cached attributes, and asks.

The stored access ACL has zeros in the three entries that the mode stands for, and reading fills them in.
So `chmod` does not know about ACLs, and the two cannot disagree.

## The comparison with ext4

`test_permissions_against_ext4.py` makes the same random calls on a mount and on ext4, with random
uids, groups, capabilities and user namespaces. It compares each result, and then all modes, owners and
xattrs. The first 10,000 calls on each of two mounts found no difference in the servers' rules, and these in the mount:

| Difference | Outcome |
| --- | --- |
| `removexattr` and `opendir` of a FIFO failed with `EACCES` | The mount took both for opens of the FIFO. Fixed |
| 48 calls with two applicable errors reported the other one | The kernel checks types before it sends a request, and has skipped the permission check that would precede that. Documented; the test lists the pairs |
| A caller outside the daemon's PID namespace could list `trusted.` names | The kernel checks nothing before a listing. Fixed |
| Such a caller kept the set-group-ID bit through `setfacl` | The kernel reports that only with `FUSE_SETXATTR_EXT`, which libfuse 3.14 cannot parse. The bit is now cleared when in doubt |

Two rules came from reading the kernel, and contradict acl(5) or intuition. Linux ignores an ACL whose mask is
empty, so a named user then gets the others' bits. And creating a name needs write and search permission from
one entry, so two groups cannot supply one each.

With the mask left out of the check (`scripts/check-planted-bugs --system acl-ignores-mask`), the test fails in its
first seed.

`cp -a` of 200 files in 11 directories took 866 commits instead of 859, and the same 39 queries: it now removes the
default ACL of each directory. `ls -lR` of them on a strict mount took no more queries than before.

The backup receiver had to change too. It removed old xattrs only from files that already existed, but a new
file now inherits an ACL from its directory.

# Case-insensitive directories

## Problem

A project from Windows does not build on Linux, because `textures/rock.png` does not find `Textures/ROCK.png`. Linux can also add a second spelling, which Windows lists twice.

## Which names are equal

| Option | Verdict |
| --- | --- |
| ext4's full folding with normalization | `Maße` and `Masse` are two files on NTFS and in Samba, and would collide when a share is migrated. It also needs about 3,400 frozen mappings, or a library whose version every master must share |
| **The table of `fold_case`** | One uppercase letter for each letter, as on Windows. It is already part of the format. Chosen |

`NameKey` is the only place that knows this. A case-insensitive directory is an ordinary one over the keys, so a lookup still reads one record, and the path cache and the client's tables of names work as before.

## Where the flag is

The codec refuses unknown fields. With a new field in `Attributes`, a mount of 0.3.0 could not have listed the *parent* of such a directory, and removing the field for it would have changed the
fingerprints of its watches. So the flag is in `device`, which a directory does not use. It is also a part of `Permissions`: a change of it then recalls the same leases as `chmod`, and each path walk has it at hand.

A client of 0.3.0 proves absence from the hash of the exact name, so it would answer `ENOENT` for files that exist. Nodes mark its `Caller`, and every access check of such a directory fails. They also omit the entries from
its prefetches and subscriptions.

## The kernel

FUSE has no `d_hash` or `d_compare`, so each spelling is another dentry. Only a file's stored one gets a timeout, and no absence does: one grant for each inode then suffices, as before.

A directory has one dentry, which the kernel moves to the spelling of each lookup. At first that passed through the [barrier for moved entries](moving-entries.md), which on a read-only mount
examines every busy thread of the machine: 800 reads through four spellings took 22 s on a loaded machine. Both spellings are valid, so the move needs no barrier, provided that the entry has no timeout to take along.

`rename(2)` between two spellings already reached the masters, through the alias for [two names of one inode](mount-rename-race.md). `mv` did not: it tries `RENAME_NOREPLACE`, the kernel refuses that, and `mv` finds one inode
under both names. vfat answers the lookup of a rename's destination as absent, but FUSE does not pass that intent on. Guessing it from the thread's last lookup is wrong after `stat("a"); rename("A", "b")`. So the daemon reads the two paths
from the caller's memory, only after two successive lookups of one inode in two spellings.

## Samba

Samba 4.17 refuses a rename from `Rock.png` to `ROCK.png` with `NT_STATUS_OBJECT_NAME_COLLISION`, because its `stat` of the destination succeeds. Nothing distinguishes that call from any other.
So a gateway mounts with `--exact-names`, and Samba finds the stored spelling as it does in any directory.

## Backups

A flag can change between two snapshots, while the directory is empty, and its entries can return under the same names. The diff reports those as renamed, so the receiver's directory is empty too after the phase of removals, and changes its flag then.

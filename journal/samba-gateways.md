# Samba on several gateways

## Problem

One gateway is a single point of failure. Two independent ones both granted an exclusive open, and the file mixed two saves. Samba also sends `F_GETLK` before each read
and write, and each was a query to a master: 4,120 for a save of 4,096 writes.

## Share modes

CTDB, with its cluster lock on the mount. Share modes in the masters were rejected: Samba 4.17 passes them to a filesystem only through a VFS module, which must be built for each
release of Samba, and delete-on-close, the users and the public addresses would still need CTDB.

CTDB alone is not enough. Samba keys its tables by `st_dev` and `st_ino`, and a FUSE mount gets any free device number. I added the module `fileid` for that, and the test
still passed without it: `glusterfs_fuse` already replaces the number by a hash of the mount's source. Without both, the second exclusive open succeeds.

## A gateway that returns

CTDB assumes that the filesystem fences a node that it has dropped. Ours does the opposite: after its session has expired, a `--hard` mount opens another and runs the calls that
were waiting. So a write to a gateway that was cut off lands after the client has saved the file again through the other one.

| Option | Verdict |
| --- | --- |
| Kill `smbd` from an event script | It races with the return of the network, and a paused gateway runs no script |
| Fence the open files, as for lost locks | A delayed `rename`, `unlink` or truncating `open` uses no open file |
| Refuse the processes that are older than the expiry | A read of `/proc` for each change, for ever |
| **Refuse all changes until the next mount** (`--fail-stop`) | One check in `run_mutation`. Chosen |

A stopped mount still takes locks. Otherwise two gateways that were both cut off could never elect a leader, and only then does CTDB run the script that replaces the mount.

The first script replaced the mount in `monitor`. The tests with pauses found two faults. CTDB cancels that event when a recovery begins, once between the end of `smbd` and its start, so
the gateway never served again. And a returning gateway counts as healthy, so it took its address, lost it at the next `monitor`, and took it again. The script now also runs in `recovered`,
and continues from any state. Without `--fail-stop`, the test with a partition reads the delayed write instead of the later save.

Once, a paused leader began a recovery on its return, and aborted it when it learned of its successor. Both gateways were then healthy, but one kept both addresses. So the script requests a new assignment after each return.

## The lock test

| Option | Requests | Cost |
| --- | --- | --- |
| `strict locking = no` | None | SMB locks no longer bind reads and writes |
| `posix locking = no` | None | SMB locks and the `fcntl` locks of Linux clients no longer exclude each other |
| A lease on the absence of locks | One commit for each file | More than the query, for a file with one read |
| **`--local-lock-tests`** | None | A Linux client's advisory lock no longer stops an SMB client that takes no lock, as it stops no Linux client. Chosen |

The save of 4,096 writes now makes 21 queries.

## smbtorture

A NAT rule sends successive connections to the two gateways in turn. In eleven suites of share modes and locks, 55 tests pass and 3 skip themselves. Two fail: `replay_broken_windows` needs resilient handles,
which Samba lacks, and `replay_smb3_specification_durable` needs the oplocks that the share turns off.

## Speed

The aim was twice the time on ext4, plus the commits that a job must wait for. **It is missed in every job.** These are three runs of `scripts/benchmark smb`, in seconds, with an unprofiled build. Five masters, a cache, the mount,
Samba and the client shared four cores with other work, at a load average of 30 to 65. The limit counts the masters' time for a commit, and not the path to them.

| Job | ext4 | Mount | Limit | Commits, and those required |
| --- | --- | --- | --- | --- |
| Save 16 MiB in writes of 4 KiB | 0.36, 0.52, 0.74 | 13.3, 10.9, 8.6 | 8.6 | 4,139 of 4,099 |
| Save 64 MiB in writes of 64 KiB | 0.28, 0.41, 0.31 | 7.0, 6.3, 5.5 | 5.2 | 1,038 of 1,027 |
| Save 64 MiB in writes of 1 MiB | 0.09, 0.11, 0.08 | 1.26, 1.25, 1.36 | 0.62 | 132 of 67 |
| List 5,000 files | 0.22, 0.27, 0.21 | 0.94, 0.89, 0.89 | 0.45 | 1 of 0 |
| The same, with DOS attributes | 0.21, 0.18, 0.22 | 0.94, 1.22, 1.18 | 0.42 | 0 |
| Upload 700 files | 0.85, 1.02, 1.26 | 21.2, 17.5, 18.9 | 10.7 | 2,921 of 2,800 |
| Download 700 files | 0.96, 0.57, 0.81 | 1.98, 2.34, 2.86 | 1.62 | 1 of 0 |

No job sent more than one query to a master. What stands in the way:

- For each listed file Samba calls `stat`, `open`, `fstat`, `getxattr` and `listxattr`. The kernel never caches the last two, and on a writable mount no file's name.
- A write of 1 MiB takes two commits, probably because Samba's buffer is not aligned and so exceeds the 256 pages of one FUSE request.
- Samba sets the DOS attributes and the time of each new file by calls of their own.

Samba stores `user.DOSATTRIB` with every file that it creates, and that cost a query for each listed file. Small xattrs now come with their inodes. Answering only `getxattr` from them left the 5,019 queries of `listxattr`, and
5.4 to 8.0 s through a master.

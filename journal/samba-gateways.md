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

## The lock test

| Option | Requests | Cost |
| --- | --- | --- |
| `strict locking = no` | None | SMB locks no longer bind reads and writes |
| `posix locking = no` | None | SMB locks and the `fcntl` locks of Linux clients no longer exclude each other |
| A lease on the absence of locks | One commit for each file | More than the query, for a file with one read |
| **`--local-lock-tests`** | None | A Linux client's advisory lock no longer stops an SMB client that takes no lock, as it stops no Linux client. Chosen |

The save of 4,096 writes now makes 21 queries.

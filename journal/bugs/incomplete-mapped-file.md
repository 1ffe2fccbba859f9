# A linker's output was incomplete (8.1, 8.4)

mold maps its output, closes the descriptor, stores, unmaps, renames and exits. Above 96 MiB a third of the file was missing for other hosts, and for good in a
clone, in a snapshot or after `umount`. On a full volume it exited with 0 and left zeros.

## Causes

- An eviction of served pages was an update like any other, so each write-back during it was answered before its commit, and `munmap` returned early.
- Only the requests about the file's own inode waited for those commits. A RENAME names directories, and the daemon's exit waited for nothing.
- A failed write-back was stored in the open file's state, which ends with the last handle.

## Making the kernel write pages back

A rename, a link, an eviction and the exit all need that. The first two hold the inode's lock meanwhile.

| Option | Result |
| --- | --- |
| Drop the pages in an update | The drop waits for each page's reply, so it is fast only with early answers, which caused the bug. It also loses the pages of a `read` into the mapping. It remains for a daemon that cannot open the file |
| `fsync` or `close` by a thread of the daemon | Before Linux 6.16 they take the inode's lock, and so would deadlock in a rename |
| `FUSE_NOTIFY_RETRIEVE` | It takes no lock, but an older copy of a page can arrive after it and would pass for a store |
| `sync_file_range` by a thread of the daemon | Chosen. It sends large WRITEs, keeps the pages and takes no inode's lock |

Before Linux 6.16 that call returns once the pages are copied. The thread's RELEASE passes through the same queue as the WRITEs, so the daemon waits for it.
The first attempt lost every store: Linux 7.3 names the syncing thread in each WRITE, and the daemon refused them as requests of its own threads.

An eviction now writes its range back, and then drops it outside any update. The waiting calls never change the writer's mode, and no update waits for them. So an
update that meets their locked pages still gets early answers, and a truncation waits for nothing new. A rename gives up with `EROFS` once no page has been
committed for `timeout`.

The rename of a directory commits all mapped files of the mount, since the daemon does not know where other hosts have moved them.

A lagging mount had a second source of early answers: its view invalidates its own commits too, so each committed MiB began an update. Each write-back is conditional on the
version that it was merged with, so their results form a chain. A new version within that chain now drops nothing. The feed can overtake a result, for which the view waits for up to 1 s.

## Reporting a failure

| Means | Covers | Price |
| --- | --- | --- |
| The next rename or link of the file, or rename of an ancestor, fails once | Any cause, also a quota or a lost quorum | While a loss is unreported, each rename of a directory lists up to 64 pages of its subtree |
| The page fault of a hole fails, which gives `SIGBUS` as on ext4 | A full volume, for a program that never renames | The daemon cannot tell a load from a store |

The first version used only the directory in which the mount last saw the file. That missed hard links and other hosts' moves, and a restarted daemon knows none, so any
directory's rename consumed the loss. That directory is now the fallback of an incomplete search, which keeps the loss for the file's own rename.

Comparing all of a file's holes with the free space would refuse a sparse database that is larger than the volume. So only the holes that were served
count. That takes one query per second while holes are served. The first version refused them for each writable handle, which killed programs that would have got the error from `msync` or `close`.
Now it applies only after the handle's first FLUSH.

## Open

A snapshot, a `quorumfs clone` or another host's rename does not pass through this mount. It is complete after `munmap` on Linux 6.16 or later, unless an update has answered the write-backs early. Closing
that needs the masters to recall the stores from each mount with a writable mapping, and each snapshot and clone to wait for the slowest such mount. It was not built, because the
contents leases on which it would rest are to be replaced.

# A rename that the kernel answered by itself

## Problem

The first runs of the history checker failed 4 of the 10 process fault tests in the same way: two
clients called `rename(a, b)` at once, and both succeeded although `a` was created once. No fault was
needed. Programs that claim a job by renaming its file depend on exactly one success.

The kernel looks up `a` and then `b`. If the other client's rename commits in between, both lookups
return one inode. `vfs_rename` takes that for two hard links and returns 0 without sending a request.
The simulator has no kernel, so it could not find this.

## Options

Only the last was built. The others fail by argument.

| Reply to the second lookup | Why not |
| --- | --- |
| `ESTALE` | The kernel repeats the call only once, so a second race would reach the program. |
| `ENOENT` | A lookup does not say whether it is for the source or the destination. After `stat(a)`, a remote rename and `rename(b, c)`, this would hide the source. |
| One kernel inode for each name, always | Hard links and renamed files would stop sharing mapped pages, and node IDs would need state for each file. |
| A second kernel inode, only in this case | Chosen. The kernel sends the rename and the masters decide. A wrong guess changes no result, and the next lookup replaces the alias. |

The case is: one thread's consecutive lookups find one inode under two names, and `/proc` does not
show that the thread is in another call than a rename. Other lookups pay one hash table update.

The first version compared each lookup only with the one before it, and still failed 3 of the next 56
tests. The kernel looks up a name twice when its cached entry is outdated, and the remote rename can
commit between those two. The comparison is now with the last lookup of another name.

## Limit

The kernel reports thread ID 0 for all callers outside the daemon's PID namespace, so their lookups
cannot be told apart and the race remains for them.

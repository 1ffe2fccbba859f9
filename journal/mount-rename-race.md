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

## Calls that /proc misreports

The rule above took any call that `/proc` showed, and that was not a rename, as proof that no alias was needed. With
`IORING_OP_RENAMEAT`, several of three mounts succeeded in 30% of the rounds: a worker of io_uring shows the registers of the thread
that started it. A 32-bit `rename` shows the number of `setitimer`. Now only a call from a list of known ones avoids the alias, and a
thread without a stack pointer, which is how a worker appears, counts as unknown. So `/proc` only saves work. Since more calls now
take the safe path, two names that are verified to be hard links at one instant keep their kernel inode, and with it their socket.

## Callers without a thread ID

The kernel reports thread ID 0 for all callers outside the daemon's PID namespace. A first test of them
passed without any fix, because a lone caller has the shared history to itself. With one more process
per mount calling `stat`, 218 and 230 of 500 rounds did not have exactly one success.

| Option | Result |
| --- | --- |
| Alias for one lookup, as above | Nothing tells which later lookup belongs to the rename |
| Node IDs derived from the name | A local rename would replace the entry, so `getcwd` fails, and sockets that are published by `link` or `rename` would stop working |
| Test whether the parent is locked | The daemon has no path to the parent, and a lookup under another name would move it |
| A kernel inode keeps the name under which it was found | Chosen, and the only one built. No bad round in 500, for files or directories |

`EntryTable` records the name of each kernel inode that such a caller has looked up. Another name gets an
alias, which lasts until the kernel forgets it. Only a local rename or unlink changes the record: it holds
the parent's lock, so no other rename is between its lookups. Hard links share an inode if a lookup of
the other names returns the same change time, which proves that all existed at one instant.

The price is memory for each cached name, and that descriptors from before and after a remote rename
share no mapped pages. Mounts without such callers have an empty table.

## chdir

`chdir` into a directory that another mount had moved failed with `ESTALE` while the kernel could not move
its entry. It got no alias, because the next lookup would replace that and break `getcwd`. An alias in
`EntryTable` is not replaced, so the repeated lookup now gets one. Moved directories below an alias get
theirs at once, since the kernel repeats a call only one time.

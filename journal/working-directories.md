# Working directories that another mount moves

## Problem

Mount B moved a job's directory, and the job on mount A then created `../marker`. The file landed in the old parent, and
`getcwd` showed the old path until someone happened to look the new one up.

`follow_dotdot` takes the parent of the kernel's entry, and `getcwd` joins the entries' names. Neither sends a request. The first
request of the create is a lookup in the old parent, which the caller has locked by then. So nothing can be repaired on demand.

## Options

Only the last was built. The others fail by the kernel's source or by argument.

| Option | Why not |
| --- | --- |
| `FUSE_NOTIFY_INVAL_ENTRY` for the old name | It unhashes the entry, which keeps its parent. `..` stays wrong, `getcwd` fails, and the mounts below are detached |
| Answer the lookup in the old parent with `ESTALE` | The daemon cannot tell that the path had a `..`, and the repeated walk takes the same parent |
| Use the binding lease | It is recalled before the rename runs, when the new name does not exist yet |
| One lease for all renames of directories | Each publish by `rename` would wait for every mount that has a shell in it |
| Lease every directory that the kernel holds, or that is open | `find` and `rm -rf` would take a commit for each directory |
| Poll the positions | It cannot be right just after the rename has returned. It remains as the fallback for a cluster that grants no such lease |
| Lease the position of each working directory and its ancestors. The rename runs at once and **returns** when each holder has looked the new path up | Chosen. `d_splice_alias` moves a directory's entry when a lookup finds it under another name |

## The lease

It is the [contents lease](open-file-leases.md) of an ID that no inode has: the directory's with the top bit set. A session has one lease
for each inode, and a working directory usually has a binding lease too. With an ID of its own, confirmation, release, revocation and
their records needed no change, and no change inside the directory ever meets the lease.

A holder leases the new ancestors before it confirms, or a second rename could pass it. The same goes for its own renames.

A lagging client adds the directories to the open files of [its view](lagging-view.md). Their attributes change with each create in them,
and the times cannot show whether an update also includes a rename. So `Attributes::move_count` counts the renames, and only those cost a query.

## The lookup

A thread of the daemon opens the path with `O_PATH`, from the root down, so the ancestors move first and `d_splice_alias` never sees a
loop. Its requests are answered from the positions that the client holds. They could not take the usual path: a lagging client reads nothing while
its view moves, and a squashed root may not search the new parent. That grants nothing, since no entry or attribute is cached for any time.

With `default_permissions` the kernel also asks for ACLs, and would cache "none" for everybody. For a directory that has one, the answer is
`EACCES`. That is not cached, and `generic_permission` goes on to the daemon's capabilities.

`__d_unalias` only tries the rename mutex and the old parent's lock. An own call holds them while it waits for the cluster, perhaps for
the very mount that waits for this one. So a strict mount confirms after 200 obstructed attempts, 2 ms apart, and keeps trying in the
background. A lagging mount does so after 15, because there the obstruction is usually a call that waits for the view. A read-only one [requires such a call](bugs/slow-move-passed.md).

## Which directories

`chdir` and `fchdir` arrive as ACCESS. With `default_permissions` they arrive as the GETATTR that each path component sends, so the daemon reads
`/proc/PID/syscall` for each GETATTR of a directory that is not a working directory already. Nothing reports that a process has left, so
while it holds any, the daemon scans `/proc/*/task/*/cwd` every 5 s. The same scan finds the working directories after a restart.

## Directories with granted attributes

On a lagging mount, a `chdir` into a directory with [granted attributes](metadata-grants.md) sends no request. So the mount follows each held directory that moves. But an
ancestor's hold could end, by eviction or after 10 s without use, while a descriptor still led below it. An `fchdir` then went unnoticed, and `getcwd` missed that ancestor's rename.

| Option | Result |
| --- | --- |
| A held directory keeps its ancestors held | Used only for eviction. An idle mount below a busy directory would get its updates for ever. And after a move or a restart, the ancestors are unknown |
| Grant attributes only below held ancestors, and end them for the whole subtree when one goes | Chosen. A walk from the root holds them anyway, so it sends no further request |

Calls that are relative to a descriptor look no ancestor up, and would send a GETATTR each. So after 16 refused grants, the mount follows the highest held directory like a working directory, which holds its path too.

There was a second gap. The end of a hold only requested a scan of the processes, which could take 5 s, and a rename in that time was missed. The directory now stays in the view until that scan has ended.

## Cost

The first `chdir` into a directory takes one commit, one query and a walk, and one more commit and query if its ancestors are new. For
10 s after the last use, another takes none. A strict mount renews its leases three times a second for as long as a process is in any directory
but its root. Speed was not measured.

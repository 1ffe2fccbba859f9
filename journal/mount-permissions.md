# Permissions without default_permissions

**Problem.** `default_permissions` nearly doubles the upcalls of a path walk (17 against 9 at depth
8), and each added GETATTR needs a server. Without it the servers check permissions, which leaves two
gaps.

## Supplementary groups

A request carries one gid. The other groups are in `/proc`, and nothing reports a change of them.

| Option | Result |
| --- | --- |
| The group database | Wrong for processes that set their groups, such as Samba |
| Cache by thread for a fixed time | A thread that dropped a group can still create files with it |
| Read for every request | Right, but costs a read for each path component |

Chosen: read afresh, through a descriptor that stays open, for every request that opens or changes
something. Lookups reuse a read for 10 ms if the thread, uid and gid are equal, and read again before
they report EACCES. Reads, writes, GETATTR and all requests of root need no groups.

## FIFOs, sockets and devices

The kernel opens these itself. The daemon sees only the LOOKUP.

| Option | Result |
| --- | --- |
| No check | Anyone can connect to a socket of mode 0600 |
| Refuse the LOOKUP if the caller has no access at all | Breaks `ls -l` and `rm`, and mode 0644 is still writable |
| Read the blocked thread's call from `/proc/TID/syscall` | Chosen |

Known metadata calls pass, `open` and `connect` are checked, and any other call needs read and write
access or ownership. Only these three file types pay for it. A reopen through `/proc/self/fd` makes
no LOOKUP, so `default_permissions` remains the option for users who distrust each other.

With default options plus `dev,suid`, pjdfstest passed all 8,798 checks on five masters.

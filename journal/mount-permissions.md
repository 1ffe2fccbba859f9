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

The first version read afresh for every request that opens or changes something, but let lookups reuse
a read for 10 ms if the thread, uid and gid were equal. That never denied wrongly, but it granted
wrongly: a thread that changed only its groups could `stat` below a directory of mode 0710, or below one
of mode 0701 that excludes the group. `test_each_lookup_uses_the_current_groups` showed both.

Chosen: read afresh for lookups too, through a descriptor that stays open. One read costs 12 µs of CPU
time on a loaded machine. Reads, writes, GETATTR and all requests of root need no groups. If the cost
shows, the safe saving is to skip the read when a leased parent's mode gives the group and others the
same search bit.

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

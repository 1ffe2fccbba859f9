# Permissions without default_permissions

The kernel [now checks permissions on every mount](bugs/kernel-permission-checks.md), and the check of special files below is gone.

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
time on a loaded machine. Reads, writes, GETATTR and the requests of root with all capabilities need no groups. If the cost
shows, the safe saving is to skip the read when a leased parent's mode gives the group and others the
same search bit.

## Capabilities

The release took uid 0 for all capabilities and other users for none. `CapEff` is in the same status
file, but reading that for root would have added its cost to every request of root. `capget` on the
thread and one `readlink` of its user namespace replace it. Only a thread in another user namespace
costs more: its two ID maps, which travel with the request, because the server finds the file's owner.

`/proc` shows a thread's own credentials, and the kernel sometimes acts with others. A request whose uid
is not the thread's filesystem uid comes from `access` if it is the real uid, and else from a stacked
filesystem. overlayfs lends its mounter's `CAP_SYS_ADMIN` without changing the uid of a container's
root. Believing `/proc` there would hide `trusted.overlay.opaque` and bring deleted directories back, so
reads of `trusted.` names rely on the kernel's own check.

## Callers outside the daemon's PID namespace

Their requests have thread ID 0, so nothing can be read about them.

| Option | Result |
| --- | --- |
| No groups and no capabilities | Safe, but the host's root and every team directory stop working |
| `FUSE_CREATE_SUPP_GROUP` | One group, and only for creates |
| Let the kernel check | Chosen whenever the daemon is not in the initial PID namespace |

The mount cannot switch later, since INIT fixes the mode. The server is told that the host has checked the
caller, and grants what some groups and capabilities of that uid would get, within the credential's limit.
A create that finds a file is the exception, because the kernel has checked only the directory.

## The sysctls

The kernel applies `fs.protected_symlinks`, `fs.protected_fifos` and `fs.protected_regular` from the attributes of
its lookups. It leaves two gaps, so `Link` and `Create` carry the host's setting. `may_linkat` asks the filesystem
whether the caller can read and write the file, and FUSE always says yes. And a CREATE that finds a file, which
another host made after the lookup, counts as having created it.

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

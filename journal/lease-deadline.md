# One deadline for all open files

## Problem

When a strict mount's [leases on open files](open-file-leases.md) lapsed, it suspended each file in the kernel, and later queried and updated each
one. With 10,000 open files, calls after an outage of 2 s took 127 s. Every open file also failed for good once the session had expired,
so a laptop's suspend killed running programs.

## The deadline

A lapse of the term voids nothing. Leases end only when the cluster raises the session's lease epoch, which it does only if a writer is
waiting. So the client gives its external cache one deadline, the end of the term. A renewal in the same epoch extends it, at no cost for any file.

After a new epoch or a new session, the deadline stays in the past until all leases are back. `RestoreLeases` acquires 256 at once, one query
returns their attributes, and only the files that differ are invalidated. A volume that is not yet upgraded falls back to one `AcquireLease` each.

One run in the simulator, with 100,000 open files. The CPU time is that of the client and all five masters together.

| Fault | Frames that the client sends | CPU time |
| --- | --- | --- |
| Cut off for 2 s | 1 | 1 ms |
| Paused until a writer has revoked its leases | 788 | 1.4 s |
| Paused until its session has expired | 851 | 1.9 s |

Keeping contents leases across an epoch would make the second case free too. It was not built, because the holder could then no longer tell
which writers had stopped waiting for it.

A file that is deleted, or that the credential may no longer read, gets no lease, and must not keep all other files from being read.
At first it simply counted as leased. That was wrong: the kernel kept its pages, and `sendfile` returned them after another host's write.
Now its pages are dropped and its reads fail, until another open acquires the lease. `RestoreLeases` fails if it meets an unreadable file, and the
client then asks for each file of that batch alone. The kernel still answers a `sendfile` at or past the size that it last saw with zero bytes.

## What an expiry fences

Only a handle that relied on a lock. A `flock` belongs to one handle. An `fcntl` lock covers every descriptor of its process, and
the client cannot tell processes apart, so it fences all handles of that file. FUSE sends no handle with `fchmod` or `fsetxattr`, so those
are refused by inode for as long as a fenced handle is open.

A mutation whose only copy was refused by the ended session is repeated in the next. That needed a change in the master too: after it
has proposed a command twice, `session_expired` does not prove that the first proposal had no effect.

## Recalls while masters stop

A holder polled two masters for recalls, for up to 4 s. If those were the two that had stopped, a write took 3.7 to 4.3 s.

| Option | Result |
| --- | --- |
| Leave a master as soon as it is found silent | Built, but not enough. An idle holder learns of that only from its next heartbeat, up to 333 ms later |
| Ping the polled masters every 50 ms | Not built. It would be 72,000 pings a second for 1,800 holders |
| Poll half of the masters, rounded up | Chosen. Every quorum includes one of them, so nothing has to be detected |

In the simulator the write now takes under 150 ms for each of the ten pairs. With two polls, the same test fails.

## Toward one lease

From semantics version 2, a grant changes no inode record. Version 1 counts a directory's leases in its record, so each grant went to every
cache, and would now also move lagging views. A mutation instead scans the lease records of each directory that it changes. That cost was not measured.

One check in `run_mutation`, in place of the recalls in each operation, was not built. Version 1 must keep those recalls in their
places for the replay of old logs, so the check would be a second mechanism until subtree leases need it.

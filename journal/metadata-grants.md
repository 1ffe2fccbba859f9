# Names and attributes in the kernel of a lagging mount

## Problem

With zero timeouts, each path component costs a LOOKUP, and also a GETATTR where the kernel checks
permissions. A prototype counted 17.8 upcalls per copied file, and 29.2 with `default_permissions`.
Timeouts remove most of them, but the kernel must never show a name or attribute from before the view.

## Options

The prototype served an in-memory tree at 500 commits/s, on four cores of Linux 7.3. Violations are wrong
results in runs of 15 s with low-priority readers, summed over at least three alternating runs.

| Protocol | Violations | Time to advance the view, p50 |
| --- | --- | --- |
| No kernel cache | 0 | |
| Switch the view, then invalidate | 24,404 | |
| Invalidate, then switch | 821; 7,147 with `EXPIRE_ONLY`. It deadlocks if a miss needs the new view | 0.2-0.3 ms |
| Wait for timeouts of 10, 30 or 100 ms to end | 32, 16, 1 | 18, 38, 108 ms |
| `FUSE_NOTIFY_INC_EPOCH`, which also detaches submounts | 6 | 0.03-0.05 ms |
| **A barrier** | 0 | 0.25-0.36 ms |

A reply is applied by its caller, whenever that thread next runs, so it can renew a timeout after the
invalidation. The barrier relies on the permission check that precedes each use of an entry. It invalidates
the directory's attributes, which takes no lock, and defers their GETATTR until the entries have expired.

In the prototype, that took `cp -r` of 3,000 files from 5.0-6.3 s to 1.5-1.7 s, at 4.3 upcalls per file.
Cached pages (949 mixed reads in 453,000) and cached listings (6 in 72,000) were rejected.

## What the product adds to the prototype

| Case | Rule |
| --- | --- |
| A `stat` overlaps the kernel's update of the inode: 1 in 59,334 advances of the prototype | A reply has a timeout only if it changes no field. A changed directory gets one again after a reply is known to be applied, and a changed file after the kernel has forgotten it |
| Low-priority callers | A change waits until the thread's next request, or its state in `/proc`, shows that it has run |
| Hard links | A file with several links gets no entry timeout |
| `chmod` or `chown` of a directory | It revokes all entries in the directory |
| Squashed root | Entries are granted only in directories that everybody may search |
| A dead daemon | Grants are recorded in the supervisor's memory, and the next daemon ends them before it answers |
| Writable mounts, where a call sends the deferred GETATTR under the lock that the expiry needs | The call gets `ESTALE`, and the kernel repeats it. The directories that it then enters have no granted entries until it ends |

## A wrong assumption about `ESTALE`

Eight processes that renamed directories between three parents once hung for 600 s on a loaded machine.
The code and the kernel model assumed that `ESTALE` repeats the whole call. But Linux first repeats only the
walk that failed. After `ESTALE` in the destination's walk, a rename sends its first GETATTR of the source
directory under that directory's lock. The daemon then waited for an expiry that needed the lock, and never
considered restarting this call. That cause was deduced from the log and the code, without kernel stacks.
With that retry added to the model, 3 of 44 seeds hung. With the fix below, 49 of 49 passed.

Such a GETATTR, which follows no LOOKUP of its directory, can now be restarted like an unknown call. The
kernel still has its retry of the whole call at that point. The price is a stall of 200 ms in that directory.

A new daemon also forgot which calls its predecessor had restarted, and restarted them again. With
`has_faults` set, which restarts daemons, the path workload reported a second `ESTALE` 12 times in 407 seeds.
Recording those threads with the grants left 4 in 420 seeds. In each, the new daemon granted an entry in a
directory that the call had entered under the old one, and so met a barrier there under its lock. An inherited
call now closes all directories until it ends. Those four seeds and 2,100 others pass.

## What the headline still pays

These are single runs of 5 to 6 s of `d9a6044`, with 14 cold mounts, a million files, no faults and other
load on the machine. Upcalls were counted with the kernel's FUSE tracepoints, at 8,000 offered ops/s.

| Per operation | Lagging, `studio` | Lagging, `farm` | Strict, `studio` | Strict, `farm` |
| --- | --- | --- | --- | --- |
| Upcalls | 5.3 | 5.9 | 10.9 | 9.4 |
| LOOKUP | 1.7 | 2.5 | 8.2 | 6.8 |
| GETATTR | 1.3 | 1.1 | 0.4 | 0.4 |
| Mean time of a CREATE, ms | 5.4 | 4.4 | 2.9 | 2.3 |

With `default_permissions`, a later build's strict mounts made 16.5 upcalls per operation of `studio`, of
which 7.7 were GETATTR. Its lagging mounts made 5.4.

The lagging columns omit the busiest mount, which was saturated. Offered 20,000 ops/s, `studio` completed
11,500. The busiest loop used 0.85 cores, or about 240 µs per operation, where 50,000 ops/s allow 65 µs.
In a later profile, planning prefetches took 9% of that loop, storing answers 9%, identifying callers and
their system calls 9%, and reading requests 7%.

- Each grant holds its inode in the view, so the reply to every own change waits for an update of the view,
  under the directory's lock. That is the likely cause of the slower CREATE, and was not isolated.
- Each expiry started a thread and isolated its descriptors. Those threads took 20% of the busiest daemon's
  CPU time. They are now reused, and took 1.3% in one later run with other rates and load.

## Planted bugs

Each ran against the eight seeds of `CachedPathsFollowTheViewAndNoCallFails`.

| Bug | Failing seeds |
| --- | --- |
| Changed attributes get a timeout at once | 8 |
| A change does not wait for late replies | 2 |
| A new barrier does not invalidate its directory's attributes | 0. A changed name also changes the directory, which probably hides it |

A barrier that stops deferring a `stat` after its first millisecond failed 40 of 45 seeds.

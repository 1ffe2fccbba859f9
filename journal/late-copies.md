# Copies that reach the fence late

## Problem

`vfs_copy_file_range` shortens its length to the kernel's size, and only then reaches [the fence](mount-fence.md). A thread that did the first during an outage and then got no CPU
returned 0 at the old size once the fence was lowered. The model showed that as soon as its copies could wait between the two steps. It also showed that a copy was never denied
if the file had been deleted with the session, since no larger size ever became known.

## Options

| Option | Result |
| --- | --- |
| Deny the copies that are queued, and those of the next 0.5 s | The earlier design. No time is enough |
| The supervisor inflates the sizes | Not built. It would have to drop dirty pages without a daemon, and brings [the defect of unfenced mounts](late-replies.md#what-no-daemon-can-prevent) |
| A grace period of the kernel, by `membarrier` | Not built. It does not wait for a preempted thread |
| Deny copies until the file is closed | Right, and used where nothing else is. A log that stays open could never be copied again |
| Deny one copy of each thread that was busy when the size became right | Chosen |

A thread between the two steps is runnable or sleeps uninterruptibly. The daemon lists those in `/proc`, once for all files of an outage, and forgets each that sleeps, exits, runs in user mode or has been denied.
That replaced the numbers of the events, the half second, and the rounds for which the fence stayed raised until its queue was empty. A restarted daemon treats its predecessor's files in the same way.

The checks run on a worker thread. On the event loop they took about 12 reads of `/proc` for each runnable thread of the machine, which failed `test_outage_costs_no_request_for_each_open_file` at a load of 200.

## Holding one file

One starved thread must not slow every read of the mount. An inode's mark cannot override its mount's ignore mask, and a third group would lower the limit from 64 mounts to 42. So while any file is held,
the fence is lowered for single inodes, and the first read of each other file costs an event. The marks are evictable, and are flushed after 4,096, so that raising the fence stays quick.

## Threads that `/proc` hides

The list is complete only if it includes the kernel's own threads. Otherwise the file stays held until its last reader closes it, and after a restart with open readers the fence is lowered only for single inodes from then on.
An event of an anonymous caller does not say which call it is, so plain reads are denied too. That used to last 0.5 s. A new lookup gets an alias, so opening the file again always works.

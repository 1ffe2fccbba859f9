# Entries that move during a walk

## Problem

On Linux 6.1 and 6.12, `test_view_never_goes_backward_for_starved_readers` sometimes found a directory under a name that an earlier view had already lost. The first guess was a late reply that renewed a timeout.
But a directed test failed on a strict mount too, in 1 of 60 renames, and that has no timeouts.

A walk finds an entry by its name, and then revalidates it without a lock. A lookup of a directory's new name, or the reply to an own rename, moves the entry meanwhile. In those kernels, `fuse_dentry_revalidate` passes a pointer
to the entry's current name, which is copied only when the daemon reads the request. So the daemon is asked for the new name, confirms it, and the old one resolves. A kernel that sends the walk's name can still use the new name's timeout.
With that added to the model, 102 of 120 runs of the path workload failed.

## Options

| Option | Result |
| --- | --- |
| Give each new name an alias | Not built. Descriptors and mounts below would never follow, and an alias gets no grants |
| Invalidate the old name first | Not built. It detaches the mounts below, and a walk that has the entry keeps it |
| Fail the revalidations just after a move | Not built. Those of the new name look the same, and a failure also detaches the mounts |
| Defer the parent's GETATTRs, and wait for the callers of the earlier ones | Chosen |

The kernel checks permissions on all these mounts, so a GETATTR of the parent precedes each walk. A caller has passed once it sends another request or has run. If it sleeps, the daemon must also have read all that was queued by then.
The barrier lasts until the move is applied. An own rename waits only for walks that began after it did, so it usually waits for nothing.

A lagging mount grants the parent no attributes while a held directory has yet to be moved. For one that was not held, the walks sent no request, so the move waits for [every busy thread](late-copies.md) of the machine whose kernel stack does not rule out a walk.

## What the model found

| Version | Failing runs |
| --- | --- |
| Barriers only for lookups | 28 of 120 |
| Also for own renames | 1 of 180. Two lookups of different names waited, and the older one moved the entry back last |
| The moves of one directory keep their order | 0 of 1,200 |

The last two rows delay no revalidation on hosts with anonymous callers. With that delay, the second had 10 failures.

## What remains

An anonymous caller cannot be waited for. Its lookups give a new name an alias, and so move nothing. But its walk can still meet an own rename that has not returned, or a move for a visible caller.
The next daemon inherits the names of 262,144 directories, and takes the first lookup of any further one for no move.

# Replies that their callers apply late

## Problem

The kernel applies a reply in its caller's thread, whenever that next runs. The replies to SETATTR, LINK and CREATE set the file's size, and no notification
discards them. A caller that has changed the size then zeroes the rest of the last page. [The owner of the kernel's caches](kernel-cache-owner.md) waited
100 ms or 1 s for proof that a caller had finished, and then carried on. docs/posix.md listed eight defects, of which two lost data, and most came from those timeouts.

## Options

| Option | Result |
| --- | --- |
| Ignore zeros in a page that was served shortly after a truncation | The earlier design. It [lost real stores of zeros](mapped-pages.md) |
| Raise the fence until there is proof | The earlier design. `copy_file_range` reads the size before the fence, a page fault passes it, and not every mount has one |
| Fail the READs that the caller waits for | Not built. A page fault that fails twice is a `SIGBUS` |
| The reply holds the file's version until there is proof, without a timeout | Chosen. The reply is then right whenever it is applied |

READs get the held version meanwhile, so the caller can finish. A strict mount keeps its lease, so the other host's write waits, and fails at its own timeout.
A lagging mount does not advance its view. The price is that one thread without a CPU delays the writers of its file.

## The eight defects

Each test of `LateCallerTest` runs with and without a fence, and with visible and anonymous callers.

| Defect | Fix | Test |
| --- | --- | --- |
| A lost store of zeros | The hold. No zeros are ignored any more | `StoreOfZeroAfterATruncationAndExtensionIsKept` |
| A write-back of the kernel's zeros | The hold, and an anonymous `stat` never changes the size | `WriteBackAfterARemoteTruncationKeepsTheExtension`, `LateStatZeroesNoMappedPage` |
| End of file after a lost session | The size stays inflated while the lease is lost | `CallsAtTheEndOfAFileThatWasDeletedWithTheSessionFail` |
| An `lseek` ahead of its view | The hold | `SeekIsNotAheadOfAnotherFileWithALateSeek` |
| An old size after a late reply (two rows) | The hold. `O_TRUNC` arrives as a SETATTR, which has a proof | `ModeChangeUndoesNoAcknowledgedAppend`, `TruncatingOpenUndoesNoAcknowledgedAppend` |
| An append's offset near 2^62 | The append is not sent, and fails with `EINTR` once the size is restored | `AppendThatBeginsInAnOutageHasTheRightOffset` |
| No way to lower the size with neither privilege nor `/proc` | The daemon opens the inode through its mount point, or else the call fails | `test_truncation_is_seen_with_neither_a_fence_nor_visible_callers` |

## The recorded `lseek`

[Finding 7](copies-and-coherence-audit.md#findings) was an `lseek` that waited for a paused daemon and returned the next version's size. `lseek` returns the size that the
kernel has when its caller runs, not the one in the reply. A resumed daemon finds both the GETATTR and an update of its view, so it answered from the old view and at once
raised the size, before it had updated the other files. The model reproduces this sequence, and it explains every recorded fact. The history has no trace of the kernel, so
the end of the page, which was also 4,096, cannot be excluded; that fault was fixed separately.

## Starvation in the random simulation

One wait for a core in 500 lasts up to 4 s, and the simulated clients' timeout is 3 s. At first these waits went on after the faults had ended, and 10 of 2,915 seeds
failed the check for progress or timed out. A writer that fails is the intended outcome there, so long waits now end with the other faults. Waits of up to 60 ms continue.

One seed then found a real fault. Without a fence, an `fchmod` was answered with the inflated size as an outage ended. The daemon restored the size and served the last page, the
caller inflated the size again, and `sendfile` returned the page's padding. That READ now waits for the caller, and fails if the caller waits for its page.

## What remains

Without a fence, a strict mount must inflate the sizes before its lease lapses, and a hold cannot extend a lease without a quorum. A caller that gets no CPU from before
that moment until after it undoes the inflation, until the daemon repeats it within 16 ms of its own running time. If the call is an `lseek`, it returns the inflated size.
This follows from the code; the model starves no caller then (`MountModel::may_starve_caller`). Sending the inflated size in every such reply was considered and not built. The kernel would
then write back dirty pages beyond a truncation, and the first append after each `fchmod` or create would fail.

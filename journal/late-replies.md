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

## A hold that never ended

A mount hung without a fault, and other hosts' writes to one file failed. The suspects were an io_uring worker, an exited caller and the lack of a fence; all three guesses were wrong.
The proof for the reply to a `stat` is that its thread sleeps interruptibly, runs in user mode or sends another request. A thread that goes on to `write`, `lseek` or `close` can
instead sleep uninterruptibly on the inode's lock, whose holder's request waits for that very proof. Four processes that repeat `fstat` and an append, or `fstat` and `lseek`, hung in 4 of 4
runs, with and without a fence. The model had missed it because each of its threads made only one call.

| Option | Result |
| --- | --- |
| Count a blocked thread as finished | Wrong. `truncate_pagecache` blocks too, and then zeroes a newer page |
| Read the thread's system call or wait channel in `/proc` | Rejected. An unprivileged daemon may not, and a write can send a GETATTR itself |
| Treat every caller as anonymous, and discard its reply | Rejected. It costs each first lookup a system call, and each `stat` of a changed file a thread |
| Fail the lock's holder at its timeout | Kept only for a create that races with a lookup of another name of its file. For `stat` it would fail ordinary appends |
| End the hold of a blocked caller | Chosen |

The daemon then discards the reply, which leaves only the zeroing. It drops the file's pages, and serves none beyond the reply's size until there is proof. Such a READ fails after 1 s, since the
caller may wait for its page. So the hold first lasts 10 ms if the file has had READs, and 250 ms while one is unanswered. The first version kept it for as long as any READ was unanswered, and the
model found a READ that waited for the hold.

## An `lseek` from before a pause

A resumed strict daemon returned the size from the start of its pause. The answer to its last recall was still in its socket, and was adopted while the `lseek` waited for its own query. The code took any version that
appeared meanwhile for the newer one, and left the size to it. It also accepted any kernel size up to the right one. `SeekAfterALapseIgnoresADelayedRecall` returns 6 instead of 9 that way; the recorded
history has no trace of the daemon, but agrees with it. An `lseek` now fetches a version with a txid whenever the sizes differ, and is answered only while both bounds of the kernel's size equal that version's.
Comparing the change times would save that query, but they can go backward.

## A raise that had not begun

With blocked callers in the model, 2 of 1,200 seeds of `KernelCacheTest` showed zeros, and one of them wrote those back over acknowledged data. The fault was older. A round for an own extending write counted the kernel's size as raised
while it was still dropping pages, so a `stat` in that time seemed to change nothing and was not recorded. It did change the size, and zeroed the page much later. A raise now counts from the start of its round.
The next 1,500 seeds had no wrong answer.

Four of those failed a truncation on a lagging mount without a fence. Two truncations of dirty files each hold back the drop that the other needs, and the kernel blocks that drop before it sends the request.

## Two truncations of dirty files

That was taken for a rare case in which one has to fail. Both were wrong: three processes that each repeat a store and an `ftruncate` of their own file got `EIO` within a second.

- The earlier truncation needs the other file only as it was at its own txid. The daemon now asks for that version, and leaves a mapped file alone if the kernel has nothing older. Such truncations commit one at a time, so that one is earlier.
- Then 9 of 45 runs still hung. The daemon's own refresher had lowered a size, and waited for a page whose write-back the next truncation held back. That truncation waited for the view, and the view for the refresher. Its hold now ends like that of a blocked `stat`.

A cycle remains if the second file has another change that the view lacks. Each caller then must not return before the other's pages are gone, and its last step is to drop its own. The daemon could stop both after that step, by keeping
a READ of its own unanswered in each file. But both replies would need the inflated size, so the kernel would write back stores beyond each truncation, which the daemon would have to discard. That risk to data was not worth one rare `EIO`, so it was not built.

## What no daemon can prevent

Without a fence, only the inode's size decides whether a call at the end of a file reaches the daemon. In Linux 6.12, `filemap_splice_read` stops at `*ppos >= i_size_read()`, `fuse_direct_IO` returns 0 at
`offset >= i_size`, and `generic_copy_file_checks` sets the count to 0 at `pos_in >= size_in`. The last runs before any FUSE code, so not even a bad inode or an aborted connection stops it. So the size must be too large once the lease has lapsed,
and the lease must lapse, or a mount that is cut off would stop the file's writers for ever.

| Call | The kernel's code | Consequence |
| --- | --- | --- |
| `lseek(SEEK_END)` | `fuse_file_llseek` sends a GETATTR, and then returns `i_size_read()`, with no further request | While its caller gets no CPU, one size serves both that call and the reads of the same descriptor. If it is too large the `lseek` is wrong, and otherwise a read is |
| SETATTR, LINK, CREATE | `fuse_do_setattr` calls `i_size_write` whatever `attr_version` says, and the others pass version 0 to `fuse_iget` | The caller undoes the inflation whenever it runs, and the daemon can only repeat it afterwards, which takes up to 16 ms |

The second row could be avoided by sending the inflated size in every such reply. But the daemon cannot know at that time whether the caller will be late. The kernel would then write back dirty pages beyond each truncation, and an
append right after each `fchmod` or create would begin at 2^62, since `generic_write_checks` also reads the size without a request. That trades a rare wrong answer for a frequent one, and leaves the first row.

For `lseek` the daemon used to inflate the size after 100 ms, so the call returned 2^62, at which a program might write. It now drops the pages and leaves the size until there is proof. So the only wrong answer is
an end of file at a size that the file has had.

The model used to starve no caller during a lapse. It now does, and its checker requires every `lseek` and every byte to be right. It accepts only an early end of that one file, from the lapse until 100 ms after
the late caller has run (`MountModel::is_inflation_prevented`). A caller is late from 125 ms after its reply.

A second search of the source of 6.1 and 6.12 found no other means.

| Idea | Why it fails |
| --- | --- |
| A size at which `lseek` fails but a copy goes on | `vfs_setpos` accepts every offset up to `s_maxbytes`, which is `LLONG_MAX` and so the largest size. `fuse_valid_size` and `fuse_notify_store` allow no negative one |
| Make the copy fail before the size matters | It checks only the file's type and the descriptor's mode, which nothing can change. `rw_verify_area` has only the security modules and fanotify, and mandatory locks are gone |
| `FUSE_WRITEBACK_CACHE`, under which most replies leave the size alone | Then nothing but an own truncation lowers it, and `lseek` still reads it |
| One kernel inode for each descriptor | Two threads can share a descriptor, and mappings would no longer share pages |
| Record each such call in the cluster, so that writers wait for it | A commit for each `lseek`, and a dead mount would stop the writers for ever. Any timeout brings the defect back |

So only a fence closes it. A mount with one had [a similar case](late-copies.md).

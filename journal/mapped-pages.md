# Writing mapped pages back

## Problem

The kernel writes back whole pages. One process wrote byte 0 of a page with `pwrite` while another stored to byte 2,048 through a mapping, and
251 to 298 of 300 acknowledged writes were lost. SQLite in WAL mode keeps its index in a shared mapping: of 200 commits
that two hosts had acknowledged, at most 100 were stored.

## Finding the stored bytes

| Option | Result |
| --- | --- |
| Compare with the file's current contents | Wrong: it cannot tell a store from another writer's change |
| Keep a hash for each small block | Rejected. It loses a write to a neighboring byte |
| Keep the version from which the page came | Rejected. The nodes keep an old version for seconds, and a page can stay clean for days |
| Keep a copy of each page as it was served | Chosen |

Only a file that is open for reading and writing can get a writable mapping, and its open drops the earlier pages. So only its pages are copied.
Trailing zeros are not stored, which makes a linker's new output almost free. At three quarters of 128 MiB, the oldest quarter is dropped from the kernel,
which writes it back, and is forgotten afterwards. A mapping of more than that is therefore faulted in again as it is used.

The kernel changes a page too: after a reply lowers the size, its caller zeroes the rest of the last page. On a lagging mount that caller often waited for a READ
of the page, which was then answered from a version that had grown again. Those zeros passed for stores, and overwrote another host's appends in every round of a
recorded test; the model had no such step. Now zeros beyond that size are ignored in a page that was served within 100 ms of such a reply, and the page is dropped at once.
The price is that a real store of zeros there, within those milliseconds, is lost.

That first fix was incomplete. Beside 60 to 90 busy processes, `test_stores_undo_no_append_after_a_truncation` still lost an append in 7 of 117 runs. Reading
found three gaps, and which of them caused the losses is not established. The kernel also zeroes after a reply that raises its size, or that is outdated
and finds no pages; both are now discarded. Only the last reply was remembered, and only for 100 ms; now each is, until `/proc` shows that its caller has
finished. The test then passed 167 of 167 runs under the same load.

The lost store is a defect, because no serial order explains it. Zeros are ignored only where the served page has data beyond the truncation, so the file may have grown again.
A process can load one of those new bytes, store zero over it and call `msync`. Its store then follows both the truncation and the append, yet the appended byte stays.
The written page cannot tell the kernel's zeros from the process's, so a fix must not serve such a page until the caller that lowered the size has finished.
That caller waits for the READ, which would therefore have to fail, and a fault that fails twice is a `SIGBUS`. [Holding the version](late-replies.md) fixed it instead.

## Committing them

New random data equals the old in one byte of 256, so 1 MiB has about 4,000 runs of changed bytes, and far more over zeros. A commit for each is too slow, and a
write with a mask would make apply read file data or store extents of one byte. So the daemon reads the gaps, and writes the whole span on the condition
that the file has not changed since. After four conflicts, or before `upgrade finalize`, it writes each run by itself, which is always right.
The blocks of one file are committed one after another, since they would fail each other's condition.
Stores that a later change has replaced are [omitted](bugs/store-undoes-remote-change.md), which [needs a lease](bugs/store-on-stale-page.md).

## Locks

Each lock request first drops the file's pages, which writes the stores back, and a granted lock drops them again. A drop writes one page
at a time, in ascending order. SQLite's header is in the first page, and must not appear before the index behind it. So the pages of one drop
are collected and committed together, the last block first.

A commit waits until the other hosts have dropped their pages, and their drops wait for their own commits. Two hosts with dirty pages would
deadlock. So a write-back is answered early while a drop is in progress. Every other request about the file waits for it, and `fsync` and `close` report its failure.
That costs each `fsync` an upcall, which the mount used to refuse once with `ENOSYS`.

# One owner of the kernel's caches

## Problem

The kernel answers `sendfile`, `splice`, `copy_file_range`, asynchronous reads and `lseek(SEEK_END)` partly from its own size and
pages. Four classes kept those current. They shared a struct of 20 public fields that tracked the size three ways, reached
the kernel through [probes of the mount's path](mount-cached-size.md), and waited 50 ms where they needed a proof. None of it ran in the
simulator, and docs/posix.md listed seven cases in which the calls were stale. After an outage, each open file polled every 1 ms.

## What the kernel allows

From the source of 6.12.124, and for `STORE` also of the mainline. The system tests exercise them on 7.3.

| Means | Effect | Limit |
| --- | --- | --- |
| `INVAL_INODE` with offset -1 | Discards the size in every LOOKUP, GETATTR and short READ that has begun | Also discards the reply to an `lseek` |
| `INVAL_INODE` with a range | Drops pages, and writes dirty ones back | Waits for each unanswered READ, and for a truncation if a page is dirty |
| `STORE` of one byte | Raises the size, even during a truncation | Then waits for the page. Cannot lower it |
| A short READ | Lowers the size | Ignored if anything has touched the size since the READ began, and its zeros are then visible |
| The reply to SETATTR, LINK, CREATE or a truncating OPEN | Sets the size | Applied whenever the caller next runs. Nothing discards it |

## The invariant

While a file is open for reading, every page is of the newest version, and the kernel's size is at least that version's. A size that is
too large is harmless without pages, because each call then reaches the daemon. So an update is one round: discard replies, drop
pages, raise the size. The same round serves another host's change, an own change, a lock, an eviction, a lapsed lease and a restart.

**Raising the size.** A store of the real last byte needs a read first, and would overwrite a dirty page. The kernel raises the size before it
copies the byte, so the daemon passes a null pointer: the call fails with `EFAULT`, and has changed only the size.

**READs in flight.** A READ holds its page locks, and may itself wait for the update, as when its miss advances a lagging view.

| Option | Result |
| --- | --- |
| Answer it from the old version, so that the update never waits | Rejected. A second file could then refill with old pages after the first shows new ones. Within one file, the new data or the new size would come first |
| Fail it | Rejected. A READ of one page may be the kernel's last attempt |
| Hold it, and drop around it | Chosen. Its pages have no data yet. A drop that meets an unread READ is abandoned and issued again in parts |

A store cannot go around the last page. Its thread has raised the size once it sleeps uninterruptibly, which `/proc/thread-self/stat`
shows. Without `/proc`, the READ fails after the timeout. A READ that a change has overtaken reads the previous version between two
rounds, so continuous changes cannot starve it.

**Lowering the size** needs a descriptor of the file.

| Option | Result |
| --- | --- |
| A path of the mount | The old design. It failed once the mount was moved, covered or only bind-mounted |
| Hold a descriptor or a clone of the mount | Not built. The filesystem could then never end |
| Raise the fence, and use the descriptor of an event | Not built. It slows every read until somebody reads that file |
| Only the short READ | Built first for unprivileged daemons. The model showed an own write discarding it, and a `chmod` elsewhere discarding an `lseek` |
| `fsopen` with the connection's own descriptor, which finds the existing superblock, and `open_by_handle_at` | Chosen, with `CAP_SYS_ADMIN` |
| The waiting caller's descriptor in `/proc/PID/fd` | Chosen otherwise |

**Replies that nothing discards.** A late reply to `fchmod` undid an update. An entry notification for the file would wait for its lock, but only
by an accident of the order of its checks. A size that proves the reply's arrival would be visible to other calls. So each such reply is recorded until a proof:
a request that holds the inode's lock or uses the new handle, or its thread asleep in `/proc`. If the file changes size before that, the
fence is raised. Without a fence, the change waits for up to 1 s.

**Without a fence,** the daemon drops all pages and raises each size to 2^62, starting 250 ms before its leases lapse. READs then wait without a timeout, so
running programs survive. A restarted daemon does the same to its predecessor's files, and gives new lookups another generation,
so that the old handles keep a kernel inode of their own.

A reply that was still recorded conflicted with that size, and retiring it started an update of its own file. So a suspension after 2,000 creates ran hundreds of threads, and on a loaded
machine read their states in `/proc` 409 to 18,317 times. Finished replies are now retired first, and nine such runs made 89 to 158 reads of any kind.

## Entries

The entries that a lagging mount let the kernel [keep for 80 ms](mount-kernel-caching.md) are gone, and so is `--cache-directories`. Their lifetime
rested on `/proc`, and a pause could extend it. A lagging mount again takes one upcall for each directory of a path.

A prototype on raw `/dev/fuse` compared five ways to advance a view under cached entries and attributes, on Linux 7.3 at 500 commits per second.

| Protocol | Wrong results in 15 s | Advance, p50 |
| --- | --- | --- |
| Switch, then invalidate | 24,404 | |
| Invalidate, then switch | 821; 7,147 with `EXPIRE_ONLY` | 0.2-0.3 ms |
| Wait out timeouts of 10, 30 and 100 ms | 32, 16 and 1 | 18, 38 and 108 ms |
| `INC_EPOCH`, which also detaches submounts | 6 | 0.03-0.05 ms |
| A barrier: invalidate the directory's attributes, and defer its GETATTR until its names are invalidated | 0 | 0.25-0.36 ms |

So no timeout is safe. The barrier took the upcalls for copying a file from 17.8 to 4.3, but deadlocks on a writable mount, and left one
mixed `stat` in 59,334 advances. It is not built; it belongs in `CacheOwner`, which already chooses every timeout. Three more results shaped this design:
a `read` of cached pages mixed versions 949 times in 453,000, so files keep direct I/O; `sendfile` was stale 2,829 times until the size was updated;
and deferring a READ during a drop deadlocked.

## What the model found

`KernelModel` has the rules of the table above, and one reply in ten waits up to 60 ms for its caller. The first implementation passed the existing
system tests of these calls, but failed about one seed in six.

| Fault | Fix |
| --- | --- |
| A READ showed an own write's data before the kernel had that write's size | A READ makes the round raise the size first |
| A late reply to an overwrite raised the size again after a truncation. Only extending writes were recorded | All are |
| An append that began at too large a size exposed the padding of the last page | The pages are dropped before its reply |
| An `lseek` was answered while the store that raised the size was still on its way | It waits |
| Without a fence, a READ waited for a reply whose caller waited for that READ's page | The wait ends after 1 s |
| A late reply to `fchmod` lowered the size below a store to a mapping, which was lost | Faults wait for such replies too, since the fence stops none |

The model has no `fallocate`, and the system tests found two more. During a series of such calls the kernel ignores every refresh, so the daemon
now interposes an `lseek`, which takes the inode's lock. And a caller in another PID namespace got `EPERM` from `sendfile` while the fence was raised for a reply, because
an unknown call counted as a copy. It now does only after a lapse, and the same `lseek` proves such replies within milliseconds.

Recorded histories found three more. A `copy_file_range` that had waited through a pause was allowed, because another call and not the invalidation had first
reported the growth. Denials were tied to a count of the fence's lowerings, which happen asynchronously, so after one lapse they never ended; they now last 0.5 s.
And after one of four kills, an old handle returned end of file for ever. The likely cause, not reproduced, is a reply to its `fstat` between the lookup and the
replacement of its inode. That reply now invalidates the inode.

**That half second was too short.** On an overloaded machine, 3 of 7 histories had a copy that had waited through a pause of 17 s, and returned 0 at the old size. The daemon opens the file of each event in turn,
so a long queue can outlast any fixed time. The events are now numbered, and a file denies each copy that was queued before its size was raised. The growth also used to count only if the daemon learned of it during the
lapse, which missed an update that the pause had interrupted. The half second remains for a copy that has read the size and has yet to reach the fence. One that gets no CPU between
those two steps for longer, or until the fence is lowered, returns 0 at the old size. This follows from `vfs_copy_file_range` and was never observed. The daemon is paused at the first step, and learns of neither. [A proof](late-copies.md) has since replaced both the numbers and the half second.

## Three late callers

`LateCallerTest` delays one chosen caller in the model. Each of its five cases failed before these changes.

**An `lseek` ahead of its view.** One recorded `lseek` in 340,000 calls on a lagging mount was followed by a `sendfile` of an older state of another file.
An `lseek` returns the size that the kernel has when its caller runs, which may be the one that the next advance has just raised. The model reproduces
that. Whether it caused the recorded case is not established.

| Option | Result |
| --- | --- |
| Drop the pages of all files before raising any size | Not enough. A file that has grown still shows its old end, and only a raise hides that |
| Raise the fence during each advance of several files | Rejected. It slows every read, denies copies, and not every mount has one |
| Update a growing file last if an `lseek` of it may not have returned | Chosen. It costs nothing for one such file. With several, the advance waits for proofs, up to 1 s |

**A truncating `open` by a caller that `/proc` does not show.** Seeds 1069 and 102821 failed in the same way. Its reply set the size to zero after a later write had raised it. The
fence was up, but `copy_file_range` reads the size before the fence, and an unknown call is not denied. No `lseek` proves such a reply, because an `open` holds
no inode lock. Denying unknown calls would fail plain reads for as long as the opener is idle. So a change now waits up to 100 ms for such a reply, own changes
too, and then raises the size again.

**The offset of an append** is the kernel's size before the request, and the reply raises the size to its end again. So an inflated size survived any number of appends,
and a refresh during one is undone. The daemon now runs an `lseek`, which takes the inode's lock, when a suspension ends and after an append at such an offset.
The first version borrowed the descriptor of the last appending thread, which had often ended; it now uses the opener's for the former. An append that began during
the suspension could only be failed. That was rejected: a failover would then cost a logger its line, to protect an offset that few programs read.

## Upcalls

Requests for each file, counted with strace over 50 files on Linux 7.3.

| Calls | `c021cf0` | Now |
| --- | --- | --- |
| `open`, `read`, `close`, strict or lagging | 5 | 5 |
| Create, `write`, `close` | 5 | 5 |
| The same over an existing file | 6 | 6 |
| The first row below two directories, strict | 7 | 7 |
| The same, lagging, in a tight loop | 5.04 | 7 |

The last row is the price of the removed entries.

## What remained

[Holding the version](late-replies.md) has since replaced the timeouts behind this list.

- A daemon with neither `CAP_SYS_ADMIN` nor a view of its callers in `/proc` has no descriptor and no proof. After another host's truncation, an `lseek` or a short
  READ that races with a further change can find the old size. The simulator does not run this combination.
- Without a fence, the kernel can show an older size for a moment: if a caller does not run for 1 s after its reply, if another host writes between an own `O_TRUNC` and its
  reply, or during an own truncation of a file with dirty pages. Suspending takes two threads for each file, so with very many open files it ends after the leases do.
  An `O_APPEND` write that begins while the size is inflated leaves an offset near 2^62.
- If a caller outside the daemon's PID namespace does not run for 100 ms after its reply, another such caller's `copy_file_range` can end at the old size once.
  So it can if a write is acknowledged between the commit of an `O_TRUNC` and its reply.
- On a lagging mount, an `lseek` can be ahead of its view if the callers on two growing files both miss the advance's wait.
- A [store of zeros](mapped-pages.md) can be lost.
- One `sendfile` looks its pages up one batch at a time, so it can span a change, as on ext4.

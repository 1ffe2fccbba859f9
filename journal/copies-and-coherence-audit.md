# Audit of copies and of the mount's coherence

An audit by someone who wrote none of the changes to node identity, [segment stamps](segment-stamps.md), the
[fence](mount-fence.md), the lagging view and the owner of the kernel's caches. Unlike those of the
[earlier audits](promise-audit.md), its recorders and checkers are in the repository.

## Promises and their checks

| Promise | Check |
| --- | --- |
| P1: an acknowledged write, or a store after `msync`, survives | Every run ends with strict reads of every file |
| P2, also through `io_uring` | The search for a linearization; half of the mounts' renames use `IORING_OP_RENAMEAT` |
| P3 for `pread`, `io_uring`, AIO, `sendfile`, `splice`, `copy_file_range`, `lseek` and `fstat` | Each shows all that was acknowledged before it. `pread` is also linearizable |
| P4 for the same calls | Each shows one version, no older than any earlier call of its mount showed, on any file and across restarts of the daemon |
| A mapping is current after an `open`; a write-back undoes no other write | All mounts set bytes of one page, by stores and by `pwrite` |
| A call waits or fails during a fault | The same checks. The only errors allowed are `EIO`, `EROFS`, `EPERM` for a read, and `EFAULT` for a page fault |
| P5: `EROFS` and `ENOSPC` have no effect; a side without a quorum acknowledges nothing | Refused data never appears; the recorders on that side are inspected |
| P6 | Snapshots are created and read throughout, except on a full volume |
| P7; `status` says how many masters may be lost | That many disks are erased at the first moment at which it says so |
| A node that `status` calls complete holds the data | By hand: all others are paused, and `cp --offline` reads it alone |
| One wrong clock changes no time | File times stay within 2 s of the true time, and rise |

## Method

**One writer for each group of files, and no search.** The search of the existing checker moves the start of a lagging read back
to the start of the newest write that its mount has seen, so two threads of one mount can step backward unnoticed within that write. One thread
now changes each group of four files in turn, which numbers the versions. Each read then gets the oldest version that explains it, and that is
exact. After a failed change the writer leaves the group, so an unknown outcome is always the last. One more file takes
`O_APPEND` writes from all clients at once; its final contents give their order.

**Calls start during a fault.** A thread that loops blocks as soon as the fence rises, before any write that it could miss is acknowledged. So
further calls of each kind start at growing intervals while earlier ones wait. Finding 6 needed that. Descriptors that have failed stay in use, which finding 5
needed. One file of each group gets no `pread` or `fstat`, since those could refresh the kernel and hide a stale cache.

**No run passes empty.** `test_mount_faults.py` requires each kind of call to have succeeded on each affected mount, and each kind of read to have
overlapped a fault. `test_history_checkers.py` has 30 doctored histories for the new checks, each of which must be blamed on the right call.

## What the checker accepts

- Zeros from `sendfile` or `splice` if the versions that the call may show include a truncation, or an append on a kernel that splices cached pages.
  On a lagging mount that window also covers the lag, so it is wider than the overlap in time.
- **A splice is one request for each page.** This is a decision, made after 1 of about 7,000 lagging splices returned two pages from before and after one write.
  `filemap_splice_read` looks pages up in batches and takes no lock across them, and another thread may have filled the second page, so the caller
  need not reach the daemon at all. ext4 has the same loop. Each page must still be whole, and on a lagging mount versions must not decrease along the call.
- `sendfile` reads again after a request that ended at the old end of the file, as a program's own loop would. The first checker reported nine such calls
  with `O_DIRECT`, wrongly.
- On a strict mount, a call other than `pread` may miss a write that has not returned yet, although another call has shown it. P3 covers acknowledged writes.
- On a writable lagging mount, `ENOENT` and `EEXIST` are checked as lagging reads, as before.

No run pauses a daemon together with its supervisor, or a daemon without a fence, so the first exception of `docs/posix.md` needs no rule.

## Runs

All on Linux 7.3. The local machine had a load of 50 to 130 on 32 cores.

| Build | Run | Calls | Violations |
| --- | --- | --- | --- |
| 0.1.0 | Paused daemons | 15,995 | Lost stores, stale splices, and a directory that was not linearizable |
| 0.1.0 | The six short runs of an operator's mistakes, without the full volume and the upgrade | | All fail: acknowledgements on both sides of a split, masters that never serve again after the wipes, a foreign slave that serves, file times 30 days ahead |
| Before caea944 | Daemons paused for up to 17 s and killed, nodes paused and killed; five runs | 628,961 | Finding 7, and two splices of two versions |
| Before caea944 | No fence; two runs | 150,099 | 42, of finding 3 |
| Before caea944 | Nine machines, 275 s: power loss of two masters, of all (three times) and of the read nodes; wipes; four partitions; 2 pauses and 3 kills of a client's daemons | 440,760 | 35, of findings 5 and 6 |
| Before caea944 | 18 rollbacks and damaged segments followed by wipes; three times each, wrong disks and a full volume | 271,524 | None |
| Before 935fb9e | 12 damaged masters and slaves, each read alone once it was called complete | 147,305 | None |
| 935fb9e | Pauses, kills, no fence, and daemons in their own PID namespace; seven runs, two of them aimed at finding 7 | 795,212 | None |
| 935fb9e | Nine machines, 200 s: 38 killed daemons, pauses of up to 16 s, two power losses of all masters, wipes, two partitions | 330,019 | None |
| 6b8360b | `test_mount_faults.py --rounds 3` | 321,437 | None |

The machines' clocks were up to about 0.1 s apart, and their histories were checked with an uncertainty of 0.15 s. Shorter staleness was invisible there.

## Findings

| | Finding | State |
| --- | --- | --- |
| 1 | Three masters that started before their disks were mounted, and found a bootstrap token, formed a new volume. That overwrote their runtime counters, so the real disks were stale for good | Fixed in 444ed43, unless release 0.1.0 created both logs |
| 2 | **Lost writes.** A lagging mount stored to a mapped page while another mount truncated and appended to it. The write-back replaced the other's bytes by zeros, in 9 of 9 rounds. A directed test found it, since the recorded page never changes its size | Fixed in 935fb9e; `test_stores_undo_no_append_after_a_truncation` |
| 3 | Without a fence, `sendfile` and `splice` returned zeros up to the end of the page after an acknowledged truncation | Fixed in caea944. One recorded mount now has no fence |
| 4 | With the daemon in its own PID namespace, over half of all `copy_file_range` calls failed with `EPERM`, with no fault | Fixed in 935fb9e. A few reads there still get `EPERM` while nodes stall |
| 5 | After a daemon was killed, one of its descriptors returned the end of the file from `sendfile`, `splice` and `copy_file_range` for ever, instead of `EIO`. Seen once, on separate machines | Fixed in 935fb9e by reasoning. It was never reproduced on one machine |
| 6 | A `copy_file_range` that the kernel had clamped during a pause was allowed afterwards, and returned 0 | Fixed in 935fb9e |
| 7 | Once, an `lseek` that waited for a paused lagging daemon returned 4,096 for a file of 3,584 bytes, and other files then still showed the older view | [Reproduced in the model](late-replies.md#the-recorded-lseek) and fixed in f38bf8a. 4,096 is both the next version's size and the end of the page; the build that had finding 3 also returned the end of a page once |

## Defects that need a test inside the process

The system tests of the other defects run against the binary of 0.1.0 unchanged. These were copied into its source, with a fault for
unreadable sectors added to its simulated disk, and without the fields that it lacks.

| Defect | Test | On 0.1.0 |
| --- | --- | --- |
| An unknown command | `VersionTest.CommandWithAnUnknownFieldFailsItsEntry` | The entry succeeds |
| A newer or oversized record | `VersionTest.NewerVolumeRecordIsNotTakenForDamage`, `OversizedRecordFailsOnlyItsCommand` | `corruption`; an assertion fails |
| A believed `is_open` | `SquashedClientTest.NoNodeBelievesThatItHasOpenedAPrivateFile` | The nodes serve the file |
| An unreadable superblock or page | `UnreadableSector.NodeStartsAndRepairsIt`, its first three cases | The master never serves |
| Endless compaction | `Compaction.CopiesNothingUntilAFullVolumeHasRoom` | 12.6 MB written in 20 idle seconds, against a limit of 2.1 MB |

## Mistakes of the audit

- The first recorder opened nothing with `O_DIRECT`. Only with it does an asynchronous read depend on the kernel's size, so those reads proved little
  in the runs before caea944.
- The harness looked for progress in a recorder's last 200 kB. Where reads dominate, that held too few changes, and a run timed out.

## Not checked

Recorded runs on Linux 6.1 and 6.12; `--hard` and `--writeback`; the 32-bit ABI; locks; `FIONREAD`; a stale cache that a call of another thread refreshes at once;
and rollbacks on separate machines. A power loss there tears no block.

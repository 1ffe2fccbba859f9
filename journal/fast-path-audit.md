# Audit of the fast paths

An audit by someone who wrote none of the caches, leases and commit paths that were added after `deb3396`.

**Problem.** The workloads of the [previous audit](copies-and-coherence-audit.md) change each file many times a second. Mounts then stop
leasing subtrees and granting names to the kernel, so those workloads say little about either. The workload `quiet-trees` lets a tree rest until
it is cached, and then edits it. Each tree has one writer, which numbers its versions, so the checker needs no search.

## Promises and their checks

| Promise | Check |
| --- | --- |
| P1: an acknowledged change survives | Each run ends with a strict walk of every tree |
| P2 and P3, for names, absent names, listings, modes, link counts, xattrs and contents | Each step of a path resolves in a version that holds every acknowledged edit, and the versions never decrease |
| P2 for creates outside the directory's lock | The search for a linearization, with six more threads on each of two mounts |
| P4, a mount's own changes, and `quorumfs wait` | No call shows a version older than an earlier call of its mount implies, in any tree and across restarts of the daemon |
| P5 | A refused edit never appears |
| Permissions | Half of the readers are not root, and get `EACCES` exactly when a mode or ACL says so |
| `sync --atomic` shows the old tree or the whole new one; `rm --recursive` keeps other links | Both are edits of the model |
| An upgrade keeps all of these | The load runs on a volume that `c021cf0` created, through `upgrade finalize` |
| P6, P7, and the calls that the kernel answers | The checks of the previous audit |

`test_mount_tree_faults.py` pauses and kills daemons, starves readers, cuts off nodes and mounts, and kills the sequencer and the read nodes,
in both permission modes. One more test kills the sequencer while the masters' metrics show that they use their threads.

## The workloads take the fast paths

Calls counted with uprobes during one run of `test_mount_tree_faults.py` and `test_mount_faults.py` at `abe1803`. It recorded 847,000 calls
on a loaded machine, and none broke a promise.

| Path | Function | Calls |
| --- | --- | --- |
| Fetching ahead; cached listings | `Prefetcher::start_batch`; `CachedTree::find_listing` | 107,023; 89,828 |
| Subtree leases | `InodeCache::link_leased_directory`; `lower_reach` | 3,981; 19,370 |
| The kernel's names and attributes | `EntryBarriers::revoke_entry`; `invalidate_attributes` | 8,665; 34,700 |
| Replies that may be applied late | `CallerTable::check_reply` | 393 |
| Direct acknowledgement, which a loaded machine chooses too | `AcknowledgementTable::proves_commit` | 447,533 |
| Pipelined writes | `ArrivingChunk::append_part` | 4,830 |
| Deferred creates, in a run of 245,000 calls at `b4bf617` | `DeferredCreates::add_create` | 5,471 |
| A barrier restarts a rename | `EntryBarriers::restart_call` | **0** |

## Planted bugs

Ten bugs were planted one at a time, and each got one test, in at most both permission modes. `test_tree_checker.py` also has 18 invalid histories.

| Bug | Result |
| --- | --- |
| A change recalls no subtree lease | Reported as a stale `stat` on a strict mount |
| The kernel keeps a moved name; an absent name; changed attributes; the grants of a dead daemon | Each is reported as a stale `stat` on a lagging mount |
| An update omits the changed entries | The test fails, but because a lagging mount stops making progress |
| `wait` does not call `require_txid` | **Missed.** The view also calls it for a response, so the bug may have no effect |
| A `chmod` keeps the entries in its directory; a file with several links gets an entry; late replies count as applied | **Missed.** They probably need a race that one short run does not meet |

## Findings

The last runs found three defects. [Late replies](late-replies.md) has their causes and fixes.

| Defect | Evidence |
| --- | --- |
| P3: `lseek(SEEK_END)` on a strict mount with a fence returned 3,584, a size from about 100 changes earlier, instead of 3,072 or 4,608 | `test_calls_are_right_while_daemons_pause` at `e4cd0a5`, on a mount that the test pauses |
| With no fault, a mount without a fence made no progress for 60 s. Meanwhile each change of one file by another mount failed after 10 s | The start of the same test at `df2e089` |
| P3: `sendfile` misses a change on a strict mount without a fence | Seeds 720743 and 720973, of 1,000 at `e2bc199` |

A full run of the system tests at `e47c1ce`, on an overloaded machine, failed twice. In the test of the first two rows, the recorder on the mount without a fence did not end within 120 s.
`test_calls_are_right_after_daemons_lose_their_sessions` found a [fourth defect](failed-writes.md): after an io_uring write had returned `EIO`, asynchronous reads showed its bytes
with the old size, and `lseek` on lagging mounts showed the old size.

No history was recorded on separate machines, so this audit does not cover a real power loss.

The walks of quiet trees showed no wrong answer. At `d9a6044`, 8 of 702 system tests and 10 of 2,000 simulator seeds failed.

| Finding | Evidence |
| --- | --- |
| A master reported damage for a chunk whose parts were still arriving | A warning in 1 of 7 recorded runs. Fixed by `6ab08e4` |
| Renames between busy directories of a writable lagging mount can hang | `test_renames_between_busy_directories_never_fail` reached its timeout of 600 s in 1 of 2 runs. See `93955bd` |
| A program gets `ESTALE` from a barrier | Seeds 700849 and 701815 |
| No progress after the faults | Eight seeds. The kernel model went on starving callers for longer than the clients' timeout. `345d281` ends that with the other faults |
| `EIO` instead of `ENOSPC` while a volume fills | 1 of 2 runs |
| Each listing of a directory took a commit | `test_repeated_visits_and_listings_take_no_commit_each` |

**A wrong guess.** The first run seemed to catch all ten planted bugs. But `sync --atomic` had just begun to keep extra files, which the model
did not expect. A planted bug counts only once the reported violation is one that it can cause.

## Tests that were changed

The changes to existing tests from `deb3396` to `d56108e` were read. Four deserve a note:

- `f38bf8a` raised `kMaxFinalCallTime` from 10 to 20 s, together with longer starvation. `345d281` restored it.
- The kernel model starves no caller of a mount without a fence as its lease lapses. That is wider than the first exception of the promises,
  which names only the daemon.
- The lease workload compares only the inode and permissions in the lookup of a directory. It looked up no directories before, and it
  compares their other attributes by inode.
- A lease may return 300 ms after a recall, instead of about 2 s. That is the purpose of `b3023c0`, and fewer recalls follow under contention.

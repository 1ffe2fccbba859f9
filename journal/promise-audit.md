# Independent audit of the promises

The [third audit](#third-audit) is the latest, and ended on 533d7ee. The sections before it describe the first two.
The recorders, checkers and models share no code with the product or with `tests/system/harness/history`, and are
not in the repository.

## Method

Six mounts (three strict, a writable slave, a writable and a read-only cache) record system calls on
shared directories: create, unlink, link, the three kinds of rename, write, append, clone, truncate,
`chmod`, `chown`, xattrs, `flock`, and reads by name, by open descriptor and as another user. One group of
directories is always contended. Five change every 4.3 s and are read continuously, so leases are granted
and recalled. Of a run of equal read results, only the first and the last are kept.

The checker searches for a linearization of each group of names and each file. A lagging read may take
effect no earlier than the start of any change that its mount has seen, on any object. A snapshot is read
several times, and counts as a read during `snapshot create`. Porcupine checks the namespace histories
again, without lagging reads and snapshots. A local run ends by killing all nodes and reading everything.

From c0afeb6 on, some recorders run outside the daemon's PID namespace, and two sequential models run
beside them. Each model sends every call to a random one of two strict mounts and a lagging one. The lagging
mount must first show a marker that was written after the last change, so P4 makes its answers exact too.

- The data model compares every byte after writes of 1 byte to 1,020 KiB, truncations, hole punches, clones
  and snapshots. It overwrites runs of up to 1,200 fragments, and keeps reading through pauses that allow compaction.
- The name model compares changes of names, modes, owners and xattrs by two users with a local filesystem,
  while other processes keep leases and kernel entries in use. If a rename has two errors, either is accepted.

Local faults, under closed-loop `bench studio` on a shared machine: one, two or all masters killed, masters
stopped, disks emptied or replaced by older copies, read nodes killed, emptied or stopped, and mount
daemons killed or stopped. Later runs add clean shutdowns, flipped bits in one master's tree and chunks, and a
master replaced by `node remove` and `node add`. Not every run has every fault.

| Commit | Run | Other load, ops/s | Reads issued | Records checked | Changes | Violations | Porcupine |
| --- | --- | --- | --- | --- | --- | --- | --- |
| d2c6fd0 | 21 faults | 19,401 | 786,384 | 75,796 | 4,298 | 0 | 46 of 46 |
| b146f50 | 14 faults, with a lost majority and expired sessions | 17,467 | 740,065 | 72,212 | 3,925 | 0 | 52 of 52 |
| 7a58b39 | 24 faults | 16,129 | 786,087 | 75,239 | 3,904 | 0 | 50 of 50 |
| 315c390 | 145 machines, 8 recording; power loss of 2 and of all 5 masters, a site partition, a replaced machine | 10,000 | 1,891,468 | 146,717 | 7,581 | 0 | 60 of 60 |
| a2e5f71 | 19 faults, with expired sessions | 27,898 | 1,566,300 | 96,840 | 5,662 | 0 | 52 of 52 |
| c0afeb6 | 12 machines, 12 mounts; power loss of 2 masters, twice of all 5, and of both read nodes; a partition and a one-way partition; 2 MiB page cache on three nodes | 11,410 | 888,477 | 125,364 | 5,395 | 0 | 50 of 50 |
| e43e2cd | The same, with the default page cache | 27,546 | 1,361,978 | 212,074 | 9,562 | 0 | 50 of 50 |
| e43e2cd | About 40 faults in 150 s | 48,166 | 2,899,934 | 167,977 | 11,057 | 0 | 70 of 70 |
| e43e2cd | 15 faults, with a lost majority and expired sessions; 8 MiB page cache, 16 MiB log | 25,941 | 1,448,047 | 74,167 | 4,569 | 0 | 48 of 48 |
| eec1220 | 19 faults | 56,237 | 1,335,625 | 71,651 | 4,934 | 0 | 36 of 36 |

In the three runs on e43e2cd, the data model drew 86,853 changes and compared 12.4 GB, and the name model
compared 3,948 attempted changes and 47,376 queries, with no difference. On the 12 machines, only the client
that was cut off with a minority for 13 s got errors.

Errors such as `ESTALE` are counted apart from violations; they led to finding 1. On the 145 machines,
clock offsets were inferred to within 21 to 36 ms, and on the 12 to intervals of 41 to 64 ms,
so shorter staleness between machines was invisible.

The checker caught both planted bugs: no recall for a change of a file (5 objects), and leases used after
their term (3 objects, and 2 in Porcupine).

Porcupine first timed out on at least four histories from the 12 machines. It now gets no read whose interval
contains that of an equal read, which cannot change the verdict. The models raised two false alarms without
a quorum: a 6 MB read was short because its third request failed, and Python's `os.access` hides the errno.
They now read until a result of zero, and compare the errno.

Directed tests add 33 remote changes of a directory that was just read repeatedly, each followed by a
comparison with a local filesystem, and the cases in the next table.

## Promises

| Promise | Checked by |
| --- | --- |
| P1, durability; success runs once, `EIO` at most once, other errors have no effect | Histories |
| P2, linearizable names and no cycle | Histories, crossing renames, `scrub` |
| P3, strict reads, also under leases and with paused daemons | Histories, the 33 changes |
| P4, monotonic whole transactions and own writes | Histories; 710 listings of 5,000 names during renames; 21,333 reads of replaced directories with paused daemons and idle-priority callers |
| P5, refusal | 12 changes without a quorum gave `EROFS` and never appeared; a strict read gave `EIO` |
| P6, snapshots | Histories, a `--snapshot` mount, 12 kinds of change, reuse of a name |
| P7, old and empty disks | Such a master and two that missed a write did not answer; the write survived |
| Atomic requests, `O_APPEND`, clones, hard links, unlinked open files, exclusive `flock`, modes | Histories; 3,696 reads of about 1 MB during overwrites |
| No error from the loss of a minority or a replaced master | `bench` reported none in any run whose outages were shorter than the client's timeout |
| Repair of flipped bits | Histories, the data model and `scrub` |
| `lseek`, `sendfile`, `mmap` after `open`, `SEEK_HOLE` | The data model; `sendfile` only without faults, and before e43e2cd |
| `msync` | 166 rounds of stores during `stat`, `sendfile` and remote `chmod` |
| Backups, `diff`, `watch` and totals | 14 rounds of random changes: each restore was identical, and no changed existing path was omitted |
| Range locks | Eight processes on four mounts lost no increment |
| Quotas | Four concurrent writers exceeded neither limit |
| Roles and root squashing | Both client roles, on a strict and a lagging mount, and four admin commands |

Not checked: schedules and `ENOSPC`; removals and surplus events in `diff` and `watch`; interrupted restores;
flipped bits in the log; `trust-disk` and upgrades; TLS and revocation; the order of lock waiters; signals;
`splice` and `io_uring`; kernels other than the test machines'; supplementary groups; `memory_limit`; listings
beyond 32,768 names or of several pages across a failover; `--writeback` and `--cache-directories`; Samba,
`cp` and `cache warm`; configuration parsing; clock drift; and all figures of time. The power losses kept
direct writes and tore no block, so they say little about the syncs of such writes. No counter confirmed how
many chunks the data model had compacted.

## Findings

1. **Renaming a directory that another mount had moved always failed with `ESTALE`**, if this kernel still
   cached it under its old parent. The kernel needs the rename mutex to move the entry, and the caller holds
   it. `stat` failed likewise during another thread's rename. The first run had 33 such errors. The daemon
   now tracks the parent of each cached directory and answers with an alias (b146f50). That version recorded
   what the masters had renamed, but the kernel moves what it looked up: 287 of 2,003 concurrent exchanges
   still failed. With a2e5f71, none of 6,186 did. `chdir` gets no alias, which would break `getcwd`, so it
   can still fail once.
2. **`lseek(SEEK_END)` can miss an acknowledged remote write**, against P3: 31 of 1,747 times while eight
   processes called `stat`. The kernel discards a reply if it has applied another, even an older one, since
   the request. So `flock`, `lseek` and `write` could overwrite data. An exclusive lock on the whole file
   now discards pending replies (b146f50). The race without a lock was [closed later](mount-cached-size.md). An
   empty `FUSE_NOTIFY_STORE` did not raise the size and made every such `lseek` stale. A store with data
   was rejected because it locks a page, which can deadlock the daemon.
3. **A read of more than 512 extents could mix two versions of a file**, against P4 and the atomicity of
   requests. It now starts again on a retained view (7a58b39).
4. The documentation said that 1 MiB is written atomically. The kernel splits at 256 pages, so 185 of 1,125
   reads saw a partial write from an unaligned buffer. The documentation now states the real limit.
5. Also documented and not changed: the descriptor of a removed directory, and that of a removed file
   after its session expired, fail with `ESTALE`.

The remainders of findings 1 and 2 were fixed later: see [mount-rename-race.md](mount-rename-race.md) and
[mount-cached-size.md](mount-cached-size.md).

Findings 1 to 3 have tests that fail without their fix. The random histories did not show 2 to 4, which
came from reading the code and from directed tests. No violation came from the leases.

The second audit found these:

6. **`copy_file_range` returned 0 before the end of a file that another mount had extended**, against P3, even
   directly after `fstat`. The kernel clips the call to its cached size. The data model showed it 13 times in
   30 s. `stat` and each clone now update that size (1f7170c).
7. **Asynchronous reads did the same**, also with `O_DIRECT`. A read that shows a larger file now updates the
   size, and the periodic validation runs on every kernel (cc756a3). **For both findings, a call that starts at
   or beyond the cached size still returns 0**, because the kernel sends no request. That and `FIONREAD` are
   documented. A lease on each open file would close the gap, but costs a commit per `open`, and was not built.
   1f7170c delayed an `fstat` by 8.2 s among 48 writers, since each write makes the kernel discard the update.
   Only `lseek`, which excludes writes, now retries; the worst `fstat` took 34 ms. That delay has no test.
8. **An unprivileged `truncate` of a file with `security.capability` failed with `EPERM`.** The kernel removes the
   xattr as the caller. Letting writers remove it on the masters was rejected, because a refused `chown` would
   then have an effect. The mount leaves the removal to the change itself (d5cdcb4).
9. **After `EACCES`, `EPERM` or `ENODATA` from the masters, a lagging client could read an older state** than the
   error had shown, against P4. These errors now advance the view, as `EEXIST` does (761fa5a).
10. **Concurrent exchanges of directories between two parents failed with `ESTALE` on a lagging mount**: 6 of
    1,445, and one `stat`. The first guess blamed the kernel's cached entries, but neither recording their inodes
    nor omitting the restart helped, and a build from before them failed 2 of 1,472. A lookup from before a
    rename was answered after it, and restored the old parent in the daemon's table or confirmed a move. Such a
    lookup is now repeated, and confirms nothing (eec1220). None of 6,185 exchanges failed then. Only the
    confirmation has a test in the repository.
11. A hard link into a directory at its quota succeeds, because a file counts under one link only. That is now
    documented.
12. After a power loss of all masters, two of them with a 2 MiB page cache, the cluster took 15 s to serve, and
    clients timed out. With the default cache, every master had caught up within 2.2 s of its start, twice, and
    `bench` had no error. The probable cause is that recovery waits for the slowest replay. Nothing was changed.

Findings 6 to 9 have tests that fail without their fix. The recorded histories showed none of 6 to 10.

## Third audit

It used a new recorder and checker, aimed at the [leases on open files](open-file-leases.md) and their
[counterpart on lagging mounts](lagging-open-files.md).

### Workload and checker

Seven mounts record on one machine: four strict, a writable slave, and a writable and a read-only cache. On separate
machines, three strict mounts and two of a cache do. They create, unlink, rename, `stat` and list eight groups of names,
move two directories into each other, and contend for a lock. They append to, overwrite, truncate and punch 14 files
that stay open, and read them with `pread`, `lseek`, `fstat`, `sendfile`, `splice`, `copy_file_range` and `io_submit`.
The last four are the "kernel reads" below. Snapshots are taken throughout, and read at once and at the end.

The checker searches for one order of each object's calls. A strict kernel read need follow only the acknowledged
changes. A lagging read must follow its mount's earlier calls, and the start of each write that the mount has seen.
The checker caught all 13 violations that were planted in a recorded history, among them a stale `sendfile`,
a lost write, a refused write that appears, a lagging view that goes back, and a changed snapshot. Porcupine rechecked
the strict namespace histories, and rejected the planted double create.

| Promise | Checked by |
| --- | --- |
| P1; success runs once, `EIO` at most once, `EROFS` never | Histories, which end with a read of everything after all nodes have crashed |
| P2 | Histories, Porcupine, a walk of the two directories, `scrub` |
| P3 and P4, and the scope of their exceptions in `docs/posix.md` | Histories, and directed races of each kernel read with own and remote changes |
| P5 and P7 | No change or strict read succeeded on a minority side, or on an old disk with two masters that had missed writes |
| P6 | Both reads of a snapshot are equal, and fit one point during its creation |
| Exclusive locks; descriptors fail after session expiry | Histories |
| No error from the loss of a minority | `bench`, and the recorded errors |
| No size or offset above 2^62 reaches `fstat` or `lseek` | Histories; directed runs with 10 daemon pauses and with 8 partitions |
| POSIX behavior | All 8,798 checks of pjdfstest, and 382,000 operations of fsx on a strict and a lagging mount, on e8b2516 and 9595f02 |

The other rows of the [earlier table](#promises) were not repeated, and what it left unchecked still is, except `splice`.
The handling of overload was only read; no recorded run offered more than 50,000 ops/s.

### Runs

The 22 local faults are killed and stopped masters, read nodes and mount daemons, a lost rack, all nodes killed, empty and
old disks, and split, one-way and partial partitions, one of them for 19 s. The source of 9595f02 and f5590b5 is the same.

| Commit | Run | Other load, ops/s | Calls checked | Changes | Kernel reads | Calls in an exception | Result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| e8b2516 | No fault | 2,000 | 116,873 | 3,313 | 75,912 | 506 | Findings 13, 15 and 19 |
| b11d554 | 22 faults | 50,000 | 451,290 | 11,317 | 285,040 | 2,882 | Finding 17 |
| 9206822 | 22 faults | 50,000 | 327,469 | 7,073 | 206,677 | 1,393 | Findings 18, 20 and 21 |
| 9595f02 | 22 faults | 50,000 | 326,389 | 6,801 | 201,713 | 1,523 | Zeros during two truncations; see finding 15 |
| 9595f02 | 13 machines; power loss of 2 masters twice, of all masters, and of all nodes; a split, a one-way partition, a stopped sequencer | 50,000 | 145,823 | 4,683 | 95,283 | 531 | No violation |
| f5590b5 | 13 machines; power loss of 2 masters and of all nodes; a split, a paused cache | 50,000 | 99,413 | 2,723 | 64,924 | 318 | No violation |
| f5590b5 | 22 faults | 50,000 | 352,311 | 6,894 | 216,138 | 1,386 | No violation |
| 533d7ee | 22 faults, after one more fix in the client | 50,000 | 328,831 | 7,067 | 204,500 | 1,432 | No violation |

Porcupine accepted all eight histories of each run. **Calls in a documented exception are not checked, and the audit
added exceptions**: see findings 15 and 19 to 21. If its kernel reads are all checked, the last run fails.

The machines' clocks were up to 105 ms apart. Each offset was measured every second, to an interval of at most 2.9 ms.
`bench` had errors only after two of the three power losses of all masters: 15,618 and 50 timeouts. The masters had
caught up 7.1 s and 4.3 s after their start, so with the downtime and the backlog some calls exceeded 10 s.
A scrub there took 13 s on the full copies. One that included the cache, which had 1.5 million records, was stopped after 2 minutes.

### Findings of the third audit

13. **A kernel read returned 0 for acknowledged data while an own write extended the file**, against P3 and P4, about
    12 times in 20 s. The daemon counted that write's size before the kernel had it, and so skipped the probe (b11d554).
14. **Own overwrites made the kernel discard the size at `open`**, in 1 of 47 opens. The open now delays them (b11d554).
15. **`sendfile` of a growing file returned zeros that were never written**: 54 times during 104 remote appends, if a
    process called `stat`. The kernel raises its size before it drops the padded last page. Dropping before each refresh was
    not enough, since a probe then fetches a newer size. `SizeLimit` now withholds a size until a drop has followed it
    (b11d554). At first that delayed `stat` by up to 3 s: each short READ kept probing, and 90 probes queued for one page lock.
    A READ within the limit now makes none. The same test then returned zeros once, to a caller that was descheduled
    inside the call. That case, truncations and files written through a mapping remain, and are documented.
16. A test of an isolated mount once returned zeros after healing, probably from a short READ at the inflated size.
    Such a READ now waits for the true size, or fails (b11d554).
17. **A refresh took an own write's size for a newer reply**, and so confirmed a remote append that the kernel did not
    show (9206822). It happened once. The cause was inferred from the history; a directed race did not reproduce it.
18. A committed append failed with `EIO` if its lease lapsed during its update, as after a pause of the daemon (9595f02).
19. Kernel reads are not linearizable: they can miss a write that `read` has shown, until that write returns. An own
    `fallocate` also hid 9 of 10 remote appends, although the documented case needed two resizes. Both are now documented.
20. Kernel reads stay stale without a quorum if a READ of the file's pages was pending, because the drop waits for it.
    After session expiry, they can return 0 instead of `EIO`. Both are now documented.
21. While an own truncation runs, `stat` returns the old size. A trace showed the new size in the daemon's reply, so this
    is only documented.

Findings 13 to 15 and 18 have system tests that fail without their fix. Findings 16 and 17 have only unit tests of the
rule that ends a refresh.

Not changed: continuous `fallocate` calls on a reader's mount delayed a remote append and `stat` by 2.1 s.
From the source only, an `lseek` could return the inflated size if a lease lapses between its reply and its return.

# Independent audit of the promises

The last check ran on a2e5f71. It used a recorder and a checker that share no code with the product or
with `tests/system/harness/history`, and are not in the repository.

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

Local faults, under closed-loop `bench studio` on a shared machine: one, two or all masters killed, masters
stopped, disks emptied or replaced by older copies, read nodes killed, emptied or stopped, and mount
daemons killed or stopped. Not every run has every fault.

| Commit | Run | Other load, ops/s | Reads issued | Records checked | Changes | Violations | Porcupine |
| --- | --- | --- | --- | --- | --- | --- | --- |
| d2c6fd0 | 21 faults | 19,401 | 786,384 | 75,796 | 4,298 | 0 | 46 of 46 |
| b146f50 | 14 faults, with a lost majority and expired sessions | 17,467 | 740,065 | 72,212 | 3,925 | 0 | 52 of 52 |
| 7a58b39 | 24 faults | 16,129 | 786,087 | 75,239 | 3,904 | 0 | 50 of 50 |
| 315c390 | 145 machines, 8 recording; power loss of 2 and of all 5 masters, a site partition, a replaced machine | 10,000 | 1,891,468 | 146,717 | 7,581 | 0 | 60 of 60 |
| a2e5f71 | 19 faults, with expired sessions | 27,898 | 1,566,300 | 96,840 | 5,662 | 0 | 52 of 52 |

Errors such as `ESTALE` are counted apart from violations; they led to finding 1. On the 145 machines,
clock offsets were inferred to within 21 to 36 ms, so shorter staleness between machines was invisible.

The checker caught both planted bugs: no recall for a change of a file (5 objects), and leases used after
their term (3 objects, and 2 in Porcupine).

Directed tests add 33 remote changes of a directory that was just read repeatedly, each followed by a
comparison with a local filesystem, and the cases in the next table.

## Promises

| Promise | Checked by |
| --- | --- |
| P1, durability; success runs once, `EIO` at most once, other errors have no effect | Histories |
| P2, linearizable names and no cycle | Histories, crossing renames, `scrub` |
| P3, strict reads, also under leases and with paused daemons | Histories, the 33 changes |
| P4, monotonic whole transactions and own writes | Histories; 710 listings of 5,000 names during renames |
| P5, refusal | 12 changes without a quorum gave `EROFS` and never appeared; a strict read gave `EIO` |
| P6, snapshots | Histories, a `--snapshot` mount, 12 kinds of change, reuse of a name |
| P7, old and empty disks | Such a master and two that missed a write did not answer; the write survived |
| Atomic requests, `O_APPEND`, clones, hard links, unlinked open files, exclusive `flock`, modes | Histories; 3,696 reads of about 1 MB during overwrites |
| No error from the loss of a minority | `bench` reported none in the three local runs without a 12 s loss of the majority |

Not checked: `diff`, `watch`, backups, schedules, quotas, totals and `ENOSPC`; repair of flipped bits;
membership changes, `trust-disk` and upgrades; TLS, roles, root squashing and revocation; range locks and
the order of waiters; signals; `msync`, `sendfile` and `splice`; supplementary groups; `memory_limit`;
listings beyond 32,768 names or of several pages across a failover; `--writeback` and
`--cache-directories`; Samba, `cp` and `cache warm`; configuration parsing; clock drift; one-way
partitions; and all figures of time.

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
   now discards pending replies (b146f50). **Without such a lock the race remains**, and is documented. An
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

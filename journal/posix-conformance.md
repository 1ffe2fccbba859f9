# Real programs on the mount

**Problem.** Tests written with the code share its assumptions, so the mount was run under other
people's test suites and programs. All runs used five masters, a slave and a cache on one 32-core
machine with Linux 7.3, at a load average of 40 to 160. No duration here is a benchmark.

## External suites

They were built outside the repository: pjdfstest at 85a8aea, fsx and fsstress from xfstests at 51346b3c.

| Command | Result |
| --- | --- |
| `prove -r pjdfstest/tests`, mounted with `-o dev,suid` | All 8,798 checks pass |
| `fsx -N 125000 -S SEED FILE`, seeds 1 to 8 at once | 1,000,000 operations, no mismatch |
| `fsx -N 2000 -S 11 -l 16m -o 3m FILE`, nodes on tmpfs | No mismatch |
| `fsx -N 5000 -S 12 -Z -r 4096 -w 4096 -t 4096 FILE`, nodes on tmpfs | No mismatch |
| `fsstress -d DIRECTORY -n 10000 -p 4 -s SEED`, seeds 1 and 2 at once, in one directory through two mounts | Both exit 0, and `quorumfs scrub` is clean |
| `quorumfs cp` of 1,000,000 files in one directory, then `ls -f` on a mount | Each name once, and `quorumfs scrub` is clean |
| `env -i mount -T FSTAB -a`, then `mount -T FSTAB -a` and `umount` | Mounted once, and unmounted |

fsx's count includes the operations that it skips because they are unsupported, such as collapsing a
range. The million operations and fsstress ran before the fixes below, none of which is in the data path.

After [the kernel's caches got one owner](kernel-cache-owner.md), the suites ran again, at `e02a5d9`. All 8,798 checks of pjdfstest
passed. fsx found no mismatch in 101,000 operations: three seeds of 30,000, 1,000 large ones, 5,000 with `O_DIRECT` and 5,000 with io_uring.
fsstress exited 0, and `quorumfs scrub` was clean.

They ran a third time at `11d8b54`, after subtree leases, fetching ahead and the kernel's cache of names, on Linux 7.3. This time a writable
lagging mount of a cache took part too.

| Command | Strict mount | Writable lagging mount |
| --- | --- | --- |
| `prove -r pjdfstest/tests` | All 8,798 checks pass | All 8,798 checks pass |
| `fsx -N 30000 -S SEED FILE` | Seeds 1 and 2: no mismatch | Seed 3: no mismatch |
| `fsx -N 5000 -S SEED -U FILE` (io_uring) | Seed 13: no mismatch | Seed 14: no mismatch |
| `fsx -N 1000 -S 11 -l 16m -o 3m FILE` | No mismatch | Not run |
| `fsx -N 5000 -S 12 -Z -r 4096 -w 4096 -t 4096 FILE` | No mismatch | Not run |
| `fsstress -d DIRECTORY -n 3000 -p 4 -s SEED`, seeds 1 and 2 at once through two mounts | Both exit 0, and `quorumfs scrub` is clean | Not run |

They ran a fourth time at `cadb0b3`, after the fixes for 0.3.0, on a strict and on a writable lagging mount. All 8,798 checks of pjdfstest passed
on each. `fsx -N 10000` found no mismatch with seeds 1 and 2 on the strict mount, or 3 and 4 on the lagging one. Neither did the commands above with
seeds 11 and 12, on either mount, and `quorumfs scrub` was clean. fsstress and fsx with io_uring were not repeated. At the same commit, all 772 seeds
of `simulate 900000 772` passed. Later seeds found [one bug](bugs/bad-sector-stops-cache.md).

## Linux 6.1 and 6.12

`scripts/test kernels` ran 338 tests on each kernel, in about 50 minutes without hardware virtualization. On 6.12 all passed. On 6.1, 320 passed, 17 need shared mappings
and were skipped, and one hung, which is the last row below. After its fix and two others, only the 11 tests nearest to the failures ran again on both. Two tests at a time in each guest were no faster than one.

| Failure | Cause | State |
| --- | --- | --- |
| `wait_until_cached` timed out, twice | Its timeout of 1 s included the start of an interpreter | Fixed |
| Mounting failed because no handshake finished, four times | Presumably the guest's wait for a core | Three passed with less load, and one was not repeated |
| `test_creates_that_succeed_outlive_a_killed_daemon` on 6.12: too many creates got `EIO` | The supervisor failed queued calls once a killed daemon had taken 250 ms to exit. A directed test shows that; the failure in a guest did not recur | [Fixed](mount-supervisor.md#detecting-death) |
| `test_reads_show_scattered_buffered_writes` on both: 564 to 967 mutations, where it allowed 400 | A buffer is written after 1 s. The same writes took 76 mutations in 1 s, 478 in 20 s and 688 in 50 s | The test adds the ranges that this age limit separates |
| `test_file_exists_everywhere_when_its_open_returns[strict]` on 6.1: no create was deferred in 60 s | By the code, creates that were over 100 ms apart never counted as contended. It did not recur | The window grows with the time of a commit |
| `test_view_never_goes_backward_for_starved_readers[read_only]` on both | The old name of a directory resolved | [Fixed](moving-entries.md) |
| `test_handles_of_a_dead_daemon_fail_and_reach_no_other_file` on both: `EPERM` | The supervisor's timer kept the dead daemon's deadline. The first guess was another needless raise, by an idle mount's first open near the end of its lease term | Both fixed |
| A 6.12 guest panicked at an `int3`, and a 6.1 guest spun in its boot | The first was patching its code for `perf_event_open`. QEMU presumably kept the temporary breakpoint | A guest boots on one core, and keeps a perf event open |
| `test_late_replies_to_own_calls_hide_no_remote_change[link-pid_namespace_no_fence]` on 6.1 hung | A `link` sends a GETATTR under its directory's lock. That waited for a refresh, which opened the file through the same directory, the root. The first guess, a wait of the LINK for an alias, was wrong | The daemon opens files through a hidden directory, whose cached entry needs no lock. Once that is evicted, the GETATTR can fail at its timeout |

## Faults found

The suites found none. Tests aimed at the design found five:

| Fault | Fix |
| --- | --- |
| A holder that relocked at once starved all waiters | [lock-queue.md](lock-queue.md) |
| Cached groups granted a lookup wrongly | [mount-permissions.md](mount-permissions.md) |
| Starting a bulk I/O thread at the descriptor limit aborted the process | The connection shares a running thread, or fails if there is none |
| Previous Versions was empty | See below |
| The daemon peaked at 202 and 240 MB with `memory_limit` at 64 MiB | See below |

## Resident memory

The first guess was that queued FUSE writes escaped the limit. It was the allocator: chunk buffers are
allocated on many threads, and each of jemalloc's arenas kept its own freed pages. With 32 threads that
each write 8 MiB and read it twice, one run each:

| jemalloc options | Peak (MiB) | Page faults | CPU (s) |
| --- | --- | --- | --- |
| Default | 124, still rising | 32,358 | 1.84 |
| `dirty_decay_ms:0` | 67 | 286,198 | 2.63 |
| `oversize_threshold:262144` | 71 | 282,363 | 2.86 |
| `narenas:1` (chosen) | 74 | 39,772 | 1.67 |

`bin_shards` was added against contention on small allocations. The effect of both options on a
saturated master has not been measured.

## Samba

`shadow_copy2` parses a snapshot's time from its directory name. Requiring such names would leave out
every snapshot that a person names, and listing each snapshot twice in `.snapshots` would double a
`find` there. So an unlisted subdirectory, `.by-time`, has the derived names.

Each batch of 2,000 creates in one directory took 48,020 to 48,030 FUSE requests, up to 20,000 files.
As a control, a create in a directory of 20,000 files, one level deeper, took 27 requests with
`glusterfs_fuse` and 68 without.

Two limits are outside the daemon. A name of 250 bytes failed: the module puts it behind a prefix of
28 bytes in an attribute name, which the kernel limits to 255. A previous version below a deleted
directory cannot be opened with Samba 4.17, and the same happens on a local filesystem.

## sendfile

For a `FOPEN_DIRECT_IO` file, the kernel's `fuse_splice_read` calls `filemap_splice_read`. That stops at
the cached size and takes cached pages, with no request. A patch of May 2026, "fuse: use
copy_splice_read() for FOPEN_DIRECT_IO splice read", would fix it, but the kernel tested here still
returned stale bytes.

| Option in the daemon | Why it is not enough |
| --- | --- |
| Invalidate the pages after each READ | The cached size still ends the call early, and read-ahead pages race with the invalidation |
| Recall a lease and invalidate before another mount's write commits | Pages never expire, so those of a paused daemon stay readable after its lease ends |
| Passthrough | Needs a backing file, and bypasses the daemon too |

So the exception stayed, until [mount-splice.md](mount-splice.md) narrowed it. One case was new: `fstat` does not refresh
the pages if the writer kept the size and restored the modification time, but `open` does.

## A false alarm

dbench printed "failed to create barrier semaphore" on its first run. It does the same on a local
filesystem in a new IPC namespace, so the test ignores that line.

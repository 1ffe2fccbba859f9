# sendfile and splice

[open-file-leases.md](open-file-leases.md) has replaced this design.

**Problem.** Since Linux commit 2cb1e08985e3, these calls read a `FOPEN_DIRECT_IO` file through
`filemap_splice_read`. That returns at `i_size`, and uses cached pages, without any request. Commit
10bd6b329652 fixes this. The source of 6.12.124 has the fix, and the 7.3.0 used here behaves as without it.

A minimal libfuse daemon with `direct_io` and zero timeouts shows what no daemon can change:

| Step | `sendfile` returns | Upcalls |
| --- | --- | --- |
| Open while empty; the backing file becomes `old` | Nothing | None |
| `fstat` | `old` | One READ, without a lock owner |
| The backing file becomes `newer` | `old` | None |
| `pread` returns `newer`; the daemon is stopped | `old` | None |

## Options

| Option | Result |
| --- | --- |
| Fail such READs with `EINVAL` | Not built. It breaks every caller without a fallback to `read`, also for files that never change, and the cached end of file remains |
| Drop the pages after each READ | Not built. The daemon cannot see the call end, so the drop races with the next call |
| Lease each file at `open` | Not built. It adds two commits to every `open`, and the size after the recall is still unknown |
| Use the parent's lease | Not built. It does not cover hard-linked or unlinked files, and delays writers of other files |
| Lease the file at its first spliced READ | Chosen |

The READ waits for the lease and for a [refresh of the size](mount-cached-size.md). A recall drops the pages,
by an `open` through the private path, before the release. `/proc/PID/syscall` tells a splice from a page
fault, so that executables and mappings take no lease. A reader waits for the grant, so the cluster suspends
grants only until the recalling change has run.

A drop waits for locked pages, so READs cannot simply wait for the next lease. They are held for a few
milliseconds, then answered, and the drop is repeated until no READ was answered during one.

Another mount writes, and `sendfile` follows on an open descriptor. Runs on a busy machine:

| Version | Concurrent `sendfile` loops | File size | Stale results |
| --- | --- | --- | --- |
| No lease | 0 or 3 | 100 B or 600 kB | 600 of 600 |
| Up to six drops, holding for 4, 8, ... 128 ms | 0 or 3 | 100 B | 0 of 800 |
| The same | 3 | 600 kB | 7 of 1,200 |
| Drops for up to 0.5 s, holding for 2, 4, 6, ... ms (chosen) | 3 | 600 kB | 0 of 800 |

## Cost

Each spliced file costs two commits, and its first call waits for one. A remote write to such a file waits
for a recall: with the three loops its median was 45 ms, against 18 ms without leases. The loads differed.

## The cases without an upcall

A lease cannot cover the end of the file, because the new size exists only after the release. Nor do pages
expire with a lease. So each second the daemon compares the change time of every spliced file, and refreshes
those that changed. A file that was empty at `open` may be spliced without any sign, so the other files
that are open for reading are checked too. They share one query per second, which is at most 1,800 per
second for 1,800 clients. As a side effect, clean mapped pages of a changed file are dropped.

The first check also splices beyond the end of the file. If that causes a READ, the kernel has the fix, and the
daemon stops all of this. No such kernel was available, so that branch has not run.

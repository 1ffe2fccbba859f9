# Leases on open files

[One deadline](lease-deadline.md) has since replaced the suspension of each file.

## Problem

P3 says that a read sees every acknowledged write. But the kernel answers some reads without an upcall:
`sendfile` and `splice` use its pages, and those two, `copy_file_range` and asynchronous reads return 0 at its
cached size. [The previous design](mount-splice.md) leased a file at its first spliced READ and polled the rest,
so a process at the end of a file missed another mount's append for a second or more. No request marks the moment
at which a descriptor reaches the cached size, so the protection has to start at `open`.

## Options

| Option | Result |
| --- | --- |
| Always tell the kernel a huge size, and give `stat` the true one in a reply that the kernel discards | Not built. It needs no lease and survives a pause, but everything else that reads `i_size` would be wrong on files that never change |
| Lease at `open`, recall before the change, and leave a huge size behind | Not built. The offset after an `O_APPEND` write comes from that size, so two mounts appending to one log would get absurd offsets |
| Register readers by heartbeat, and let the first write to an old file wait for all heartbeats | Not built. Every overwrite would wait for seconds |
| Lease at `open`; the change commits at once, and **returns** when each holder has updated its kernel | Chosen |

P3 concerns acknowledged writes, so the readers can be updated after the commit, when the new size is known. That
also removed the old loop that held READs back while it dropped pages: after the commit, every new READ is current.

- A lease records the txid that its holder has confirmed. The writer repeats `CheckConfirmations` for its own txid,
  so continuous writes by others cannot starve it, and a takeover loses nothing.
- An open under a directory's entries lease needs no commit. The file gets its own lease only if it is still open
  when the directory's is released, or the mount itself renames, links or unlinks it.
- A create gets its lease in the same command. Releases are batched, 250 ms after the last close at the latest.
- The grant no longer marks the inode, or reading a build would rewrite its inodes and send them to every cache.
  Each write scans the lease records instead.
- A mount that cannot renew its leases drops spliced pages and reports a size of 2^62 more, so that every call
  reaches the daemon and waits for a quorum. It skips mapped files, or a running program would die in an outage,
  and files that it appends to.

## What failed

- `FUSE_NOTIFY_STORE` of zero bytes looked like a way to raise the size that cannot block. The kernel accepts it and
  changes nothing, and 23 of 31 tests failed. A store of one byte locks a page, so sizes are still set by
  [probes](mount-cached-size.md).
- The first isolated mount went on answering from its cache: the lookup of the probes' directory needed a quorum.
- The simulator failed 2 of 480 seeds. The fix that cleared them was for a lease that lapses while its open is in
  progress: it was marked as suspended before the cache knew the file. An open now returns only with a valid lease.
- One of 14,260 later seeds failed. A session whose leases were being revoked was refused a file's lease, and still released the
  directory's, so a write returned 122 ms before the suspension. The release now waits for two maintenance intervals after a refusal.

## Checks

The simulator's clients cache the size of an open file. Of 60 seeds, at least 20 fail if the writer does not wait, at
least 20 if a directory's lease is given up without leasing its open files, and 9 if a lapse suspends nothing.

With real mounts, three processes ran 167,434 `sendfile` calls during 500 remote appends. None lacked an acknowledged
byte or returned a zero that was never written. That run had no concurrent `stat`, own write or truncation. With those,
the [third audit](promise-audit.md#findings-of-the-third-audit) found both, and not all of its cases could be fixed.

## Cost

Four strict mounts, in alternating runs on a disk that other work used too. "Scattered" opens and reads 400 files from
another mount than their writer's, each in a directory of its own, so that no directory lease covers them.

| Load | `e09f130`, ops/s | With leases | Commits + queries per file, before | With leases |
| --- | --- | --- | --- | --- |
| Scattered, 1 thread | 1,186, 1,370, 1,654 | 465, 539, 574 | 0 + 4 | 1.05 + 3 |
| fsload `read`, 64 threads | 14,946, 9,532, 19,310 | 19,193, 14,418, 18,785 | 0.03-0.13 + 1.1-2.5 | 0.07-0.09 + 1.1 |

Such an open now depends on the masters' disks. In an earlier set, with the disk saturated, the scattered rate was
991, 1,262 and 276 before, and 66, 81 and 99 with leases. Lagging mounts take no such lease. The cost was accepted
because it keeps a promise.

Recalls run concurrently. In the simulator, which models no CPU time, an append takes 3.3 ms with one reader and 5.1 ms with 200 (the mean of ten appends).

## What cannot be fixed in the daemon

With the reader's daemon stopped, a remote append returned after 1.02 s, and `sendfile` then returned the old size at
once. The kernel's size and pages have no expiry on these paths, so only a process that runs can end them, and the
writer cannot wait for a dead one for ever. A second process as a watchdog was not built. It would be paused along with
the daemon by a frozen cgroup or by memory pressure. And to drop pages it must hold `/dev/fuse` while it waits for
READs that only the daemon can answer, so a daemon that is paused and then killed would leave the mount hanging.

# What the mount asks of the kernel

**Problem.** The promises hold at the system call, so the kernel may cache [next to nothing](mount-kernel-caching.md)
of the live tree, and each upcall costs 20 to 60 µs.

Upcalls for a file in the root directory, counted with strace on Linux 7.3. Each further path
component adds a LOOKUP, which a lease can answer without a server.

| System call | Upcalls |
| --- | --- |
| `open` with `O_CREAT`, new file | LOOKUP, CREATE |
| `open` | LOOKUP, OPEN |
| `stat` | LOOKUP, GETATTR |
| `read` | READ |
| 100 times `write` and `fsync` | 100 WRITE, 1 FSYNC, no GETXATTR |
| `close` | FLUSH, and RELEASE in the background |
| `unlink` | LOOKUP, UNLINK, and FORGET in the background |
| Listing a small directory | OPENDIR, GETATTR, 2 READDIR, and RELEASEDIR in the background |

- FSYNC is answered with ENOSYS once. Writes are already durable.
- FLUSH stays, although it needs no server. The plan was `FOPEN_NOFLUSH`, but that is fixed at open,
  and closing *any* descriptor must release the fcntl locks that the process takes later.
- Fetching the first page at OPENDIR would save a round trip, but a later `getdents` would miss
  acknowledged creates.
- Replies use the kernel's structures, because libfuse 3.14 cannot set
  `FOPEN_PARALLEL_DIRECT_WRITES`. That also leaves one reply function instead of a dozen.
- Without [a lease](lease-scope.md), `stat` and `open` ask the server twice. Reusing the LOOKUP's answer
  is right only within one system call, and `open(O_PATH)` followed by `fstat` sends the same two
  requests as `stat`.

## Wrong guess: direct I/O bypasses the page cache

`sendfile` on a descriptor that was opened before another mount wrote the file returned no bytes.
`splice` uses the page cache and the cached size unless the *application* passed `O_DIRECT`, and makes
no upcall that the daemon could use. `FUSE_AUTO_INVAL_DATA` now drops the pages when a `stat` sees a
new modification time, and callers of `sendfile` usually `fstat` first. The remaining gap is stated in
docs/posix.md. [mount-splice.md](mount-splice.md) explains how far the daemon can close it.

## Interrupts

The kernel sends INTERRUPT for any handled signal, SIGCHLD included. Answering EINTR at once would
fail ordinary calls of `make`, and retrying an append that still commits would duplicate it. So only a
lock wait is interrupted at once. Other calls must have been blocked for 2 s and have a pending signal
that asks for it, and a mutation then reports EIO, the error for an unknown outcome.

## Node IDs

A live file's node ID is its inode number, so the daemon keeps no table. Snapshot nodes also carry the
directory through whose `.snapshots` they were reached: with one ID for `a/.snapshots/s/b` and
`a/b/.snapshots/s`, the kernel would move its one dentry between the two paths.

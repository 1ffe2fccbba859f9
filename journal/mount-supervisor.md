# The mount's supervisor

**Problem.** A killed daemon left its mount at `ENOTCONN` until `umount`. A new mount does not help the bind mounts,
containers and working directories of the old one, so the connection itself has to survive. The
[fence](mount-fence.md) needs a second process too.

## Which process the user started

| Option | Result |
| --- | --- |
| The supervisor is the parent | The usual shape, and `waitpid` gives it the status. But `kill -STOP $!` would pause the wrong process, and a service manager would show the memory of the wrong one |
| The first daemon is the parent | Chosen. Each process holds all shared descriptors and a pidfd of the other, and starts a new peer from `/proc/self/exe` when that one dies |

The price is that the process behind `--foreground` is gone after the first crash. In a container whose
first process is the daemon, that ends the container, which is what its manager expects.

The first idea was to fork the supervisor early and let it fork each daemon. A daemon with threads could
then not replace a dead supervisor, and one that runs unsupervised loses the fence.

## Calls in flight

The kernel delivers a request once, and its caller then waits for the reply even after `SIGKILL`.

| Option | Result |
| --- | --- |
| Each daemon reads from its own clone of `/dev/fuse` | `fuse_dev_release` ends the requests with `ECONNABORTED`, which no file operation documents. It also runs only when the last thread has exited, and a thread can be waiting for one of those requests |
| `FUSE_NOTIFY_RESEND` | Linux 6.9 and later. It would run a mutation twice |
| The request IDs in shared memory | Chosen. The supervisor answers each with `EIO` |

Recording an ID after `read` returns leaves a window in which a `SIGKILL` loses it. So the daemon uses
`readv`, with the first piece in shared memory: the kernel itself records the header. Fence events are
read the same way.

## Detecting death

A pidfd, `waitpid` and a pipe all wait for the last thread. But a thread that invalidates an entry or a page
waits uninterruptibly for a lock whose holder waits for the dead daemon. So the daemon's main thread
holds a robust mutex, which the kernel releases when that thread alone exits. A crash is different again:
no thread exits before the core is dumped, and the dump waits for the blocked thread. The handler of the
fatal signals therefore reports the death first.

The supervisor fails the requests in flight at once. If a thread of the process has been blocked for 250 ms, it also
fails queued requests, since the lock's holder may be among them. At first it did so after any 250 ms, and an exit that was only slow failed calls.
The next daemon starts only after the
exit, so that no notification of the old one can arrive late.

## An `fstat` during the replacement of an inode

One recorded history had a `splice` that ended at an old size, about 2 s after a restart. A directed test gives the same result. An `fstat` of the dead daemon's descriptor is sent after
the reply to a lookup, but before that lookup replaces the inode. The notification that should discard the `fstat`'s reply then reaches the new inode, and the old one loses its inflated size.

Until the file is opened again, a GETATTR therefore fails with `ESTALE` unless its thread has looked the file up. That also fails an `fstat` of a new `O_PATH` descriptor in another thread. Callers outside the
daemon's PID namespace count as one thread, so the race remains for them. Holding replaced inodes at the fence for ever would cost an event for the first read of each file, and was not built.

Since [inodes are no longer replaced](bugs/restart-breaks-file-mounts.md), this race and its rule are gone.

## What a restarted daemon inherits

| State | Treatment |
| --- | --- |
| `FUSE_INIT` | Saved, and replayed into libfuse, whose reply is discarded |
| Handles | The generation is in their top 16 bits. Older ones fail with `EIO` before any operation sees them. Reopening them would have been possible for plain files, but not for locks and buffered writes, and a program must learn that those are gone |
| Node IDs of live files | They are inode numbers, and need no state |
| Node IDs in snapshots, and aliases | Their slots are copied to shared memory. `ESTALE` would have been simpler, but breaks a working directory in a snapshot |
| The view | Its txid, so that a lagging mount does not go backward |
| The session | The next daemon closes it one lease term after its start, which releases its locks 14 s before they would expire. Closing it at once would end leases that the kernel may still rely on |

In two runs of 50 s, three processes read a file with `sendfile` while another mount rewrote it 12,000 times, and the daemon was paused,
killed or aborted at random, and the supervisor was killed. None of 321,000 reads was older than the last acknowledged write. The 42 restarts
caused 96 errors, all `EIO`. Afterwards neither process used any CPU time in 5 s, and the supervisor had 5 MB of private memory.

## Mounting

libfuse 3.14 knows neither `lazytime` nor `nosymfollow`, and makes the mount visible before the fence's
mark can exist. So a privileged daemon uses `fsopen`, serves the detached mount, marks it and attaches it
last. Only an unprivileged one goes through libfuse and `fusermount3`.

Two wrong guesses about mount(8), of util-linux 2.38:

- It passes neither `suid` nor `dev` to a helper, because they are its defaults. A helper that defaults to
  `nosuid,nodev` can therefore never honor them.
- Without an entry in `/etc/fstab`, a remount goes by the type in the mount table, `fuse.quorumfs`. That runs
  `quorumfs CONFIG MOUNTPOINT -o remount,...`, so the program accepts this form too.

A mount at boot could have attached at once and failed its calls until the cluster answers. Services
that require the mount would then start and fail, so the helper waits instead, and says why after each timeout.

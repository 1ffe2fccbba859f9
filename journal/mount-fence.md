# The fence

**Problem.** `sendfile`, `splice`, `copy_file_range` and asynchronous reads can be answered from the kernel's cached size
and pages. A paused daemon cannot invalidate those, so after its lease had lapsed they returned old bytes.

A fanotify `FAN_ACCESS_PERM` mark makes each of them wait for a verdict, and an ignore mask switches it off. With
the mask, `pread` took 145-153 µs, against 149-156 µs without any mark. The question was how a second process
removes that mask in time. `fanotify_mark` needs a path on the filesystem, and checks read permission on it.

| Path for the supervisor | Result |
| --- | --- |
| The mount point | Wrong once it is unmounted, moved or covered while bind mounts remain |
| A descriptor of the root | `umount` fails with `EBUSY` |
| A descriptor of a private, detached mount | `umount` succeeds, but the filesystem never ends, and nothing reports that its last other mount is gone |
| A temporary mount, made by `fsopen` from the `/dev/fuse` descriptor | Needs `s_umount`, which a `sync` can hold while it waits for the paused daemon |
| Any of them with `default_permissions` | The permission check sends `GETATTR` to the paused daemon |
| None: `FAN_MARK_FLUSH` | Chosen |

These were rejected from the kernel's source, without being built. `FAN_MARK_FLUSH` removes all marks of one kind and
takes no path. So the event mask is on the filesystem, and the ignore masks are on mounts. Lowering does
need a path, and each event supplies one: the first read through each bind mount after a raise takes the slow
path, and lowers the fence for that mount. Ignore masks on inodes would work too, but would cost every file's
first read three more upcalls.

That first read fails if the kernel cannot open its file for the event, as for a dead daemon's handle, and the error is then
`EPERM`. So a restarted daemon also lowers the fence through the mount point, if that still shows the mount.

## Why there are two groups

The daemon checks its deadline and then adds the ignore mask. If it is paused in between, the supervisor
flushes first, and the resumed daemon lowers a fence that must be up. Checking again afterwards only shortens
that window. With two groups, a read passes only if both ignore it, and the daemon checks before each of its two
marks. A flush after any check has then removed a mark that the daemon will not add without checking again.

The price is two events for each call while the fence is raised, and two of the user's 128 fanotify groups
for each mount.

## The timer

Both processes share one `CLOCK_BOOTTIME` timerfd, which the daemon moves at each renewal. So the supervisor
never wakes while the daemon is healthy. It expires 150 ms before the deadline, and a privileged supervisor
runs with the lowest real-time priority, so that it is scheduled within that time.

After `SIGTERM` or `umount -f`, files can still be open. Closing the groups would let the kernel answer from
their pages, so the supervisor stays and denies those reads until the filesystem is gone.

## Other kernels

A program with its own group counted the events of each call, with the daemon stopped during the raise. On Linux 6.1.197,
6.12.124 and 7.3, none waits while the fence is lowered. While it is raised, `pread`, `sendfile`, `splice`, `copy_file_range`,
`io_submit` and `io_uring` all wait, also at the end of the file, and page faults do not. On 6.1, `sendfile` waits twice.

`scripts/test kernels` boots those kernels in QEMU. The first version ran the cluster in the guest too. Under emulation
on a loaded host, a cluster then took 8-23 s to start, and each small file 170-300 ms. With the cluster on the host, a test's setup
takes under 1 s. A `/dev/kvm` without hardware support accepted the guest and never booted it, so the script checks the CPU's flags.

Tests that partition the network still run their cluster in the guest. On a loaded host their setup can time out, because `status`
cannot finish its handshakes within 2 s. One of them also showed a difference between kernels: on 6.1 and 6.12, `close` takes the
inode's lock, so starting any child process waits for a `copy_file_range` that is blocked on a file which the child inherits.

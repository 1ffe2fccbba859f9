# lseek(SEEK_END) and the kernel's cached size

[kernel-cache-owner.md](kernel-cache-owner.md) has replaced this design.

**Problem.** `fuse_file_llseek` sends GETATTR, and then reads `i_size`. `fuse_change_attributes` discards a
reply if `attr_version` has risen since the request, and applying any reply raises it. So an older `stat`
reply that is applied late wins. Source references are to Linux 6.12.124; experiments ran on 7.3.0.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| Invalidate the attributes before replying | It raises `attr_version`, which also discards the reply to the `lseek`. The earlier fix for locked files worked because no `lseek` was pending then |
| Restart the call | The kernel refuses `ERESTARTSYS` in a reply, and `lseek` is not repeated after `ESTALE` |
| `FUSE_NOTIFY_STORE` of the last byte | It cannot lower the size, overwrites a dirty mapped page, and waits for a page lock while it holds `/dev/fuse` |
| Separate kernel inodes for lookups and open files | `fstat` still races |
| Reach the inode by `open_by_handle_at` or `/proc/PID/fd` | Needs a capability, or a visible caller |
| A worker thread looks the file up through the mount | Chosen |

The first plan invalidated before the lookup. That is needless: the lookup's reply is either applied or
discarded, and both prove a rise of `attr_version` that discards everything older. The worker then reads the
size with `AT_STATX_DONT_SYNC`, and the daemon repeats the probe until that size is a new one.

- The private names exceed 255 bytes, so they hide no file. The kernel caches their directory, so a probe
  takes no lock that a caller can hold.
- The worker closes its copy of all descriptors. Otherwise a killed daemon would wait for itself forever.
- No descriptor stays open on the mount, so it can be unmounted.
- A probe is needed only if the replies for an open file had different sizes. The first OPEN of a file
  discards the untracked earlier ones, with one notification and no upcall.

## Results

One mount truncates a file to a random size, and another seeks, while eight processes on one core call
`stat`. One run each, on a busy machine:

| Mount | Wrong of 2,000, before | After |
| --- | --- | --- |
| Default | 228 | 0 |
| `default_permissions` | 290 | 0 |
| `--writeback` | 202 | 0 |

In one run, the median `lseek` took 3.4 ms after a remote change and 0.8 ms without one, at a load average
near 100. The daemon exited after each of 15 `SIGKILL` and 15 `SIGTERM` during probes.

## What remains

These follow from the source, and none was observed.

- The kernel applies the replies to CREATE and to OPEN with `O_TRUNC` unconditionally, without the inode's
  lock. One that is applied between the reply to an `lseek` and its read of `i_size` sets an older size.
- If the size changes and changes back, a `stat` reply with the middle size can win, provided that it
  leaves the daemon after the reply to the `lseek` and is applied before it.
- The completion of asynchronous direct I/O also discards replies. That matters only if the kernel's size is
  not the tracked one, as after a remote write between the LOOKUP and OPEN of one `open`.
- The first probe, and one after the kernel has evicted the private directory, takes the root's lock. If a
  local `unlink` or `rename` of the same file holds that, the `lseek` fails with `EIO` after 16 s.

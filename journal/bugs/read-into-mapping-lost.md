# A read into a shared mapping lost pages (1.6)

**Found by** an independent tester (a model), area strict mounts.

**Symptom.** A copy by `pread` into a mapping lost hundreds of pages while another process opened the destination, or another host wrote to a
different page.

**Cause.** A direct read pins its buffer. Each open and each invalidation dropped all pages, pinned ones too, so the reply filled pages that belonged
to no file.

**Fix.** An open keeps the pages of a file that may be mapped for writing. After a change that keeps the size, the mount compares its served pages
with the file, and drops only the span of those that differ. No daemon can wait for such reads instead, because the kernel pins before it sends the
request.

**Cost.** Another host's write waits for that comparison: up to 128 MiB or 2 s, beyond which all pages are dropped.

**Test.** `tests/system/regressions/mount/test_read_into_mapping_lost.py`.

**What remains.** Any other drop of a page during the read: by a lock request, a new `mmap` or a `futimens` of the file, a change of its size, remote
changes in or around that page, a failed write-back, the eviction of served pages, and any remote change on a mount without a fence. The kernel makes
the drop for `mmap` without a request. `test_mount_write_limits.py` shows the first.
A `read` of the mapped file during a comparison drops its pages too.
The daemon cannot detect the loss either: a READ does not name its buffer, and the source may be on another filesystem. So the case of `mmap` needs a change in the kernel.

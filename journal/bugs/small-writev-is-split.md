# A `writev` of over 256 small buffers is not atomic (2.26)

**Found by** an independent tester (a model), area reports of other filesystems' bugs.

**Symptom.** Two mounts appended lines of 600 bytes, each as one `writev` of 300 buffers, and most lines were mixed.

**Cause.** The kernel counts each buffer as one of a request's 256 pages, and sends the next WRITE only after the reply to the first.

**Why no daemon can fix it.** That first WRITE equals the only one of a `writev` of its 256 buffers: same flags, lock owner and bytes. The shorter call must be
committed before the reply, and the longer one must not be, but the rest of its data arrives only after that reply.

| Option | Fault |
| --- | --- |
| More pages in a request | A call has up to 1,024 buffers. The limit of 256 is fixed before Linux 6.13, and a setting of the whole host since |
| Read the call's buffers from the caller's memory | `/proc` shows no `io_uring` request and no untraceable caller, and the memory can change between that read and the kernel's |
| The page cache instead of direct I/O | It ends a request at a partly written page, which splits even a `write` of two bytes across a page boundary |

**Test.** `tests/system/regressions/mount/test_small_writev_is_split.py` is expected to fail. Copy the buffers into one, and call `write`.

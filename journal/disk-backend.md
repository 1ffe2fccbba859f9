# Threads for writes, io_uring for direct reads

**Problem.** A stalled disk must not stall the thread that votes and sends, and a log flush must not
queue behind chunk writes. This entry is reasoning; the alternatives have not been timed.

The first plan was io_uring for everything. It fails the first requirement, because io_uring attempts
an operation inline on the submitting thread: a direct write updates the file's times through the
filesystem's journal, and a direct read may need an extent block, and both can wait for the disk.
`IOSQE_ASYNC` avoids that by waking a kernel thread, which is the same hand-off as a thread pool's.
Containers often block io_uring, so the pool is needed in any case.

| Operation | Runs on | Why |
| --- | --- | --- |
| Write, sync, open, close, unlink, hole punching | A pool for each subdirectory | The log has threads of its own, with no priority parameter in the `Disk` interface |
| Direct read | io_uring with `IOSQE_ASYNC` | A prefetch starts many reads at once: one system call, and no thread for each |
| Other reads; direct reads that were short or failed | A shared read pool | One implementation of the end of the file and of errors |

Threads start on demand, up to 32 in a pool.

The price was one wake-up for each log flush. Log writes later moved to io_uring too: see
[commit-latency.md](commit-latency.md).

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

## Writes that outlive their process

An io_uring write to a slow device can still be in flight after SIGKILL has ended the process and released its lock on the
directory. It then overwrote the log of the next process. Going back to threads would cost a wake-up for each commit. But the
request holds a reference to its open file, and `flock` lasts until the last reference is gone. So the log and the tree lock their
own files, and the next process waits for that lock. `test_restart_waits_for_the_log_write_of_a_killed_process` holds a write in
a loop device to show that the kernel behaves so.

## One directory descriptor

Files were opened by path. When a disk was mounted over the directory of a running node, the open log stayed on one filesystem and new
segments went to the other. Every name is now resolved from the locked descriptor. That alone would keep the node on the hidden
directory until its next start, so it also compares the path with the descriptor twice a second, and exits if they differ.

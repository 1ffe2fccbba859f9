# A directory move waits for unrelated starved threads (K36)

- **Found by** a review of the journal and the docs.
- **Symptom.** From reading: after another host's rename of a directory, paths through its old parent wait until each thread that may be resolving the
  old name has run. On a read-only lagging mount that can be every runnable thread of the machine.
- **Cause.** A walk through cached entries sends no request, so [only its progress](../moving-entries.md) shows that it has passed.
- **Fix.** Partial: a daemon that may read kernel stacks [skips the threads that are in no path walk](slow-move-passed.md). A deadline after which the move goes ahead would let the old name resolve, which is a wrong answer. A mount that caches no names
  waits only for its own callers, so strict and writable mounts avoid the wide wait.
- **Cost.** The narrow wait now applies to strict mounts on Linux 7.3 too.
- **Test.** `test_mount_working_directories.py::test_move_ignores_starved_threads_with_unreadable_stacks`, which is expected to fail.

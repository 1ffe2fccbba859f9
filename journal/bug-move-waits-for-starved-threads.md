# A directory move waits for unrelated starved threads (K36)

- **Found by** a review of the journal and the docs.
- **Symptom.** From reading: after another host's rename of a directory, paths through its old parent wait until each thread that may be resolving the
  old name has run. On a read-only lagging mount that can be every runnable thread of the machine.
- **Cause.** A walk through cached entries sends no request, so [only its progress](moving-entries.md) shows that it has passed.
- **Fix.** None. A deadline after which the move goes ahead would let the old name resolve, which is a wrong answer. A mount that caches no names
  waits only for its own callers, so strict and writable mounts avoid the wide wait.
- **Cost.** The narrow wait now applies to strict mounts on Linux 7.3 too.
- **Test.** None: it needs a thread that gets no CPU for seconds, which would disturb the other tests.

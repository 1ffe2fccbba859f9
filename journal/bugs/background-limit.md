# 256 outstanding page reads deadlocked with a page drop (3.12)

- **Found by** an independent tester (a model), area `stress`.
- **Symptom.** A thread that prefetched a file with `posix_fadvise` hung when another host wrote it, and all further writes failed with `EIO`.
- **Cause.** The kernel sends 256 background requests at a time. The next READ or write-back waits with its pages locked, a drop waits for those
  pages, and the 256 READs wait for the drop.
- **Fix.** If 128 READs are unanswered during a drop and none has finished for 20 ms, `ReadaheadLimiter` fails those that are readahead: each of
  several pages, and each whose thread has sent a later one. Single pages of anonymous callers look like page faults, so they fail only after 1 s. A
  higher limit would only have made it rarer.
- **Cost.** The kernel reads the cancelled pages one at a time.
- **Test.** `regressions/mount/test_background_limit_deadlock.py`.

# 256 asynchronous writes deadlocked with a page drop (relative of 3.12)

**Found by** reading, after [3.12](background-limit.md), which an independent tester (a model) found in the area stress.

**Symptom.** One process kept 512 `O_DIRECT` writes in flight with `io_submit`, and another locked the same file with dirty mapped pages. Both hung for ever.

**Cause.** The kernel sends 256 background requests at a time. The WRITEs waited for the drop, which waited for a write-back that was queued behind them.

**Fix.** While 128 WRITEs are unanswered, a drop that stalls for 10 ms is treated like one that a truncation blocks: the daemon raises the fence and answers. The
`PageWriter` also stops collecting, because each WRITE waits for its commits.

**Cost.** In that state `sendfile` and `splice` wait at the fence until the drop ends, and other hosts may see the pages of one drop in several commits.

**Test.** `tests/system/regressions/mount/test_async_writes_deadlock.py`.

**What remains.** A mount with `--weak-coherence` and no fence cannot answer early, and can still deadlock.

# An older mapped store undid another host's write or truncation (1.7)

**Found by** an independent tester (a model), area strict mounts, and another with recorded histories.

**Symptom.** One host stored to a mapping without `msync`. Another then truncated or overwrote the file, and the old store reappeared, even beyond the
end.

**Cause.** A contents lease is recalled after the change. The recall wrote the dirty page back, as an unconditional write.

**Fix.** Each write-back reads the file first, omits the stores that lie beyond its end or whose byte has changed since the page was served, and
commits if the file is still unchanged. Recalling before the change was rejected: a truncation blocks the write-back of its own mount, so two hosts
with dirty pages would deadlock.

**Cost.** One read for each write-back. Before, only scattered stores needed it.

**Test.** `tests/system/regressions/mount/test_store_undoes_remote_change.py` and `tests/system/regressions/mount/test_old_store_undoes_change.py`.

**What remains.** A byte that the later write sets to the value from before the store looks unchanged, so the store still replaces it
(`test_mount_write_limits.py`). A fix needs the masters to record the written ranges for each lease. Also, after four conflicts in a row the stores
are written without a condition, and can undo a change in that last round trip.

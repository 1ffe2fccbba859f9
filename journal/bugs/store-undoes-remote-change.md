# An older mapped store undid another host's write or truncation (1.7)

**Found by** an independent tester (a model), area strict mounts, and another with recorded histories.

**Symptom.** One host stored to a mapping without `msync`. Another then truncated or overwrote the file, and the old store reappeared, even beyond the
end.

**Cause.** A contents lease is recalled after the change. The recall wrote the dirty page back, as an unconditional write.

**Fix.** Each write-back reads the file first, omits the stores that lie beyond its end or whose byte has changed since the page was served, and
commits if the file is still unchanged. Recalling before the change was rejected: a truncation blocks the write-back of its own mount, so two hosts
with dirty pages would deadlock.

That first fix missed each byte that the later write sets to its old value: "idle", a store of "BUSY" and a write of "done" gave "donY". So the masters
now keep the replaced ranges of a file until each holder of a contents lease has confirmed them. A mount fetches them before it confirms or writes back, drops
their pages and omits their stores. After four conflicts, each run of stores commits on the condition that its own range was not replaced.

**Cost.** One read and one query for each write-back, and one query for each recall of a mapped file. A change of a file that another mount has open writes one
more record. Beyond 128 unconfirmed changes the oldest ranges are joined, and a store within such a span is dropped and fails `msync`. The ranges need
`upgrade finalize`.

**Test.** `regressions/mount/test_store_undoes_remote_change.py`, `regressions/mount/test_old_store_undoes_change.py`, `test_mount_write_limits.py` and
`LateCallerTest.StoreUndoesNoLaterWriteOfTheServedValue`.

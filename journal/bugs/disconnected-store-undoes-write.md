# After a disconnection, an older mapped store corrupted another host's write

**Found by** an independent tester (a model), area recorded histories.

**Symptom.** A file held "idle". One host stored "BUSY" without `msync`, and was paused or cut off for 1 s, while another wrote "done" and called `fsync`.
The file then held "donY".

**Cause.** The revocation of a lease removes the file's [replaced ranges](store-undoes-remote-change.md), so only the comparison of bytes was left. The
write-back reported `EIO`, but still committed the stores whose bytes were unchanged.

**Fix.** If a stored byte was overwritten, the write-back confirms its lease after it has fetched the ranges, even if the lease was valid when the kernel wrote
the page back. Without the lease, it commits nothing of the block and fails.

That missed a write that leaves each stored byte at its old value. So a revocation now starts a second list of the file's replaced ranges, which
lasts for 64 renewals of the session, or until it ends. A write-back that cannot confirm its lease fetches that list, omits the replaced stores and fails.
The list is separate because its joined ranges would otherwise discard stores of mounts that have kept their leases.

A strict mount can open a file under the lease of its directory, and the masters then record no ranges. So its first page fault now acquires a contents lease.

**Cost.** If a stored byte has changed, the other stores of that block, up to 1 MiB, are discarded too. Each revoked contents lease takes two records for
20 s to 3 minutes, and each change of its file meanwhile rewrites a list of up to 128 ranges. A change and a renewal each take one more lookup. That page fault
costs a commit. The second list needs `upgrade finalize`.

**Test.** `regressions/mount/test_disconnected_store_undoes_write.py`, `LateCallerTest.StoreUndoesNoWriteOfTheServedValueDuringAPause` and
`SessionTest.ReplacementsOutlastARevokedLeaseForSomeRenewals`.

**What remains.** After 15 s the session ends, and with it the second list. A write that leaves each stored byte of the block at its old value, or at the stored
one, is then still undone. The case `expired_session` is expected to fail. No test shows these other gaps: a write-back after the 64 renewals, a page that was
served after 2 s without the lease, and a revocation that begins while the runs are committed one by one.

| Option | Result |
| --- | --- |
| Discard the block if anything in the file has changed | Rejected. Hosts that store to different bytes would lose stores in each short outage, and SQLite ignores the error of its unlock |
| Keep the ranges after the session has ended | Rejected. A dead host cannot be told from one that is cut off, so they could never be removed |

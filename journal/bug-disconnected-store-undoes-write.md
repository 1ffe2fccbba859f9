# After a disconnection, an older mapped store corrupted another host's write

**Found by** an independent tester (a model), area recorded histories.

**Symptom.** A file held "idle". One host stored "BUSY" without `msync`, and was paused or cut off for 1 s, while another wrote "done" and called `fsync`.
The file then held "donY".

**Cause.** The revocation of a lease removes the file's [replaced ranges](bug-store-undoes-remote-change.md), so only the comparison of bytes was left. The
write-back reported `EIO`, but still committed the stores whose bytes were unchanged.

**Fix.** If a stored byte was overwritten, the write-back confirms its lease after it has fetched the ranges, even if the lease was valid when the kernel wrote
the page back. Without the lease, it commits nothing of the block and fails.

**Cost.** The other stores of that block, up to 1 MiB, are discarded too.

**Test.** `regressions/mount/test_disconnected_store_undoes_write.py`.

**What remains.** A write that leaves each stored byte of the block at its old value, or at the stored one, is still undone. The case `same_value` is expected to
fail. A revocation that begins after four conflicts, while the runs are committed one by one, can also go unnoticed; no test shows that.

| Option | Result |
| --- | --- |
| Discard the block if anything in the file has changed | Rejected. Hosts that store to different bytes would lose stores in each short outage, and SQLite ignores the error of its unlock |
| Keep the ranges after a revocation, until the session ends | Not built. It would fix both, but needs a new record for each revoked lease |

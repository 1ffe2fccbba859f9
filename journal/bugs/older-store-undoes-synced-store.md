# An older mapped store undoes another host's later store (open)

**Found by** an independent tester (a model), area recorded histories.

**Symptom.** A file holds "idle". One host stores "BUSY", and another later stores "done" and calls `msync`, which succeeds. The file holds "donY", or "BUSY" if
the first host calls `msync` in between. Neither locks the file.

**Cause.** The kernel sends no request for a store, so the daemons cannot order two stores, and the first write-back of a byte wins. A store of the served
value, here the "e", is invisible.

**Not fixed.** A prototype failed a write-back with `EIO`, and committed nothing of its block, if a stored byte had changed in a page without a
[replaced range](store-undoes-remote-change.md). Both cases of the test passed, but it was discarded after two more on real mounts:

| Case | Without the prototype | With it |
| --- | --- | --- |
| The later store is "idle", the served value | "BUSY", and each `msync` succeeds | The same |
| Both hosts store to byte 0, and the first also to bytes 100 to 103 | Those four bytes are kept | They are lost, with `EIO` |

No rule for write-backs can fix it. If two hosts have a page mapped, the daemons receive the same requests whichever stores first, and the two orders need different
results. A fix must serve each page to one host at a time, also for loads, since FUSE does not report which faults are stores. That is a new protocol, and was not built.

These options were only examined:

| Option | Result |
| --- | --- |
| Record each write-back as a replaced range | A write-back includes the bytes between its stores, so hosts that store to different bytes would lose stores |
| Write other hosts' pages back before a page is served | It misses pages that both hosts have mapped already |

**Test.** `regressions/mount/test_older_store_undoes_synced_store.py`, which is expected to fail.

# An older mapped store undoes another host's later store (open)

**Found by** an independent tester (a model), area recorded histories.

**Symptom.** A file holds "idle". One host stores "BUSY", and another later stores "done" and calls `msync`, which succeeds. The file holds "donY", or "BUSY" if
the first host calls `msync` in between. Neither locks the file.

**Cause.** The kernel sends no request for a store, so the daemons cannot order two stores, and the first write-back of a byte wins. A store of the served
value, here the "e", is invisible.

**Not fixed.** These options were examined, and none was built:

| Option | Result |
| --- | --- |
| Fail `msync` if a stored byte was changed outside the [replaced ranges](bug-store-undoes-remote-change.md) | The ranges omit the mount's own changes, and all changes before `upgrade finalize`, so correct programs would get `EIO`. It also keeps no store |
| Record each write-back as a replaced range | A write-back includes the bytes between its stores, so hosts that store to different bytes would lose stores |
| Write other hosts' pages back before a page is served | It misses pages that both hosts have mapped already. Serving each page to one host at a time is a new protocol |

**Test.** `regressions/mount/test_older_store_undoes_synced_store.py`, which is expected to fail.

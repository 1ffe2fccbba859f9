# msync omitted stored bytes that equalled a stale page (1.8)

**Found by** an independent tester (a model), area lagging mounts, and another with recorded histories.

**Symptom.** After another host had replaced "idle" by "BUSY", a lagging mount stored "done", and the file held "donY". A disconnected strict mount
lost stores likewise.

**Cause.** Only the bytes that differ from the served page count as stored. That is right only if the other host's write returns after the page was
dropped.

**Fix.** A lagging mount takes a contents lease when it serves a page of a file that is open for reading and writing, and confirms a change once its
view shows it. Each write-back records its lease. If that was missing or revoked, and the file differs from the served page, the stores are ambiguous
and `msync` fails with `EIO`.

**Cost.** Other hosts' changes of such a file wait for that lagging mount, for about 1 s if it is dead and 4 s if its view is blocked. Its first page
fault costs a commit.

**Test.** `tests/system/regressions/mount/test_mapping_drops_stored_bytes.py` and `tests/system/regressions/mount/test_lost_store_on_stale_page.py`.

**During a truncation.** A mount that truncates the file confirms a change before it can drop a dirty page, so a store of the stale value was still omitted. Now
`msync` fails with `EIO` if another client has written into such a page, since the page cannot tell. `LateCallerTest.StoreOfTheStaleValueDuringATruncationIsKeptOrFails`
shows it. That needs `upgrade finalize`.

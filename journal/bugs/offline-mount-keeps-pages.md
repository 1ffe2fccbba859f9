# An offline mount advanced and kept the old pages (2.16)

**Found by** an independent tester (a model), area lagging mounts.

**Symptom.** After the quorum had returned and another host had overwritten a file, `pread` on an `--offline` mount returned the new bytes, and a later
`sendfile` the old ones.

**Cause.** An offline client has no subscription, so nothing invalidates the kernel's pages. But its queries followed the node's newest transaction.

**Fix.** Each query of an offline client selects the txid of its first response, which is the one that it prints.

**Cost.** Once the node has applied later transactions, it keeps that txid for 5 s after each use, and for 10 minutes at most. Calls then fail with
`ESTALE` until the filesystem is mounted again.

**Test.** `tests/system/regressions/mount/test_offline_mount_keeps_pages.py`.

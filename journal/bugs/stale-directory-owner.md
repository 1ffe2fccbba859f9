# A lagging mount used a directory's old owner (2.13)

- **Found by** an independent tester (a model), area `history`.
- **Symptom.** After `quorumfs wait`, the new owner of a directory got `EPERM` from `chmod`, `utimes` and `rmdir`, and `chmod 2775` stored 0775.
- **Cause.** The directory's entry stayed cached. `setattr_prepare` and `check_sticky` read the inode's owner without a request.
- **Fix.** Only changes make those checks, and a writable mount [no longer caches entries](stale-path-change.md). So a lookup precedes each.
- **Cost.** None beyond that fix.
- **Test.** `regressions/mount/test_stale_directory_owner.py`.

# After a short pause, a store in an unchanged page was discarded (joined_ranges_discard_store)

- **Found by:** an independent tester (a model), who reviewed [the ranges of revoked leases](disconnected-store-undoes-write.md).
- **Symptom:** While a mount was paused, another wrote a file's header and tail 300 times. A mapped store between them was lost, and `msync` failed with `EIO`.
- **Cause:** That list dropped no range, so it overflowed, and the joined range spanned the gap.
- **Fix:** A change removes the ranges that it covers. The only reader, the write-back, discards the same stores for the later range.
- **Cost:** None. More than 128 ranges that no later one covers are still joined, as [the manual](../../docs/posix.md) says.
- **Test:** `tests/system/regressions/mount/test_joined_ranges_discard_store.py`.

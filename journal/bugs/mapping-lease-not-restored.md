# A lagging mount does not restore the lease of a mapping (mapping_lease_not_restored)

- **Found by:** an independent tester (a model), in the area "history".
- **Symptom:** Long after a pause of a writable lagging mount, a store to a page that stayed cached undoes another host's later write, or `msync` fails with `EIO`.
- **Cause:** Only a `READ` requested the lease, and a cached page causes none. So a lease stayed lost after a revocation, the session's end or a failed request.
- **Fix:** While a writable lagging mount has served such pages, `CacheOwner::restore_mapping_leases` checks their leases every 250 ms and requests the missing ones.
  It first waits until the view has passed the revocation. Otherwise a stalled view would delay each later writer by another 3 s.
- **Test:** `tests/system/regressions/mount/test_mapping_lease_not_restored.py`.
- **Cost:** One pass over the open files every 250 ms, and one commit for each restored lease. A refused request is repeated every 2 s.
  The outage lasts until the lease is restored, so a write-back can still fail for a change up to about 2 s after the recovery.

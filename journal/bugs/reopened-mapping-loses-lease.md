# A lagging mount releases the lease of a file that is mapped again (reopened_mapping_loses_lease)

- **Found by:** an independent tester (a model), in the area "history", with a random load and no fault.
- **Symptom:** A writable lagging mount closes a mapped file and maps it again within 250 ms. A store then undoes another host's later write of the old value,
  or `msync` fails with `EIO` and other stores are discarded.
- **Cause:** The close marks the lease as unused, and its release is delayed. A `READ` during the delay found the lease held and did not remove the mark.
- **Fix:** Each `READ` of a file that may be mapped for writing calls `retain_mapping_lease`, also while a request for the lease is in flight.
- **Test:** `tests/system/regressions/mount/test_reopened_mapping_loses_lease.py`.
- **Cost:** One hash lookup for each such `READ`.

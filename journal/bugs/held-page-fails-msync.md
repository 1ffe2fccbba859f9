# `msync` fails on a lagging mount while the file is rewritten (held_page_fails_msync)

- **Found by:** a rerun of the load of [reopened_mapping_loses_lease](reopened-mapping-loses-lease.md) after its fix, with no fault.
- **Symptom:** While two writable lagging mounts truncate, write and map the same files, about 1 in 200 `msync` calls fails with `EIO`, and its stores are discarded.
  The daemon logs "stored bytes were overwritten without a lease". It did not show without the truncations.
- **Cause:** Traced in one failure. The file had changed before the lease was granted, so the lease is not current until the view reaches the grant. A late reply held
  the older version meanwhile, and `read_held_version` answered the `READ` from that. The write-back then found a conflict and had no lease to order it.
- **Fix:** None was built. The `READ` cannot wait for the view, which waits for the reply's caller, which may wait for the `READ`.
- **Open:** repeat the stores after the failed `msync`.
- **Test:** `tests/system/regressions/mount/test_held_page_fails_msync.py`, a known bug that depends on a race.

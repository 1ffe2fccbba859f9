# A restart of the daemon made a 32-bit listing begin again (restart_repeats_32_bit_listing)

- **Found by** an independent tester (a model), area `mountfixes`.
- **Symptom.** A directory of 300 files that was opened through the i386 ABI returned 428 entries, with no error.
- **Cause.** The table from small offsets to name hashes ended with the daemon. The next one took a small offset for a hash, which preceded all
  entries.
- **Fix.** A bit of the handle says that its offsets are small. The next daemon fails such a listing with `EIO` until it starts again at offset zero,
  and then gives it small offsets again.
- **Cost.** A 32-bit listing in progress does not survive a restart, as in 0.2.0.
- **Test.** `regressions/mount/test_restart_repeats_32_bit_listing.py`.

# A cache that had lost its `volume` file was refused (3.36)

- **Found by:** an independent tester (a model), area `suspects`.
- **Symptom:** Every master refused the cache as one of "another volume" until an operator emptied it.
- **Cause:** Saved ranges without a marker were taken for data of release 0.1.0, which bound the cache to the unnamed volume.
- **Fix:** A cache without a marker loads no ranges, and adopts the volume of its masters. Its chunks stay, since each read checks the
  checksum in the reference.
- **Cost:** Such a cache, and one of release 0.1.0, fetches its records again.
- **Test:** `regressions/core/test_cache_without_marker.py`.

# SEEK_DATA missed unsynced stores (2.25)

**Found by** an independent tester (a model), area strict mounts.

**Symptom.** After a store to a mapping of a sparse file, `lseek(SEEK_DATA)` said that the file was one hole.

**Cause.** The masters answered, and neither the kernel nor the daemon wrote dirty pages back first.

**Fix.** While a writable mapping may have pages of the file, the mount reports all of it as data.

**Cost.** A sparse copy of such a file reads its holes.

**Test.** `tests/system/regressions/mount/test_seek_data_misses_store.py`.

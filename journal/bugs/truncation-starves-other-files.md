# A large truncation failed changes of other files (3.26)

**Found by** an independent tester (a model) of the storage. One of the core showed the same for writes.

**Symptom.** While files with millions of extents were truncated, truncations and overwrites of another fragmented file failed with `EROFS`.

**Cause.** Those changes wait for their file's deferred punches. Apply always ran the punches of the lowest inode.

**Fix.** From semantics version 3, the files take turns. The `Volume` record holds the cursor.

**Cost.** A second seek for each step of a punch, and one field. It needs `upgrade finalize`.

**Test.** `test_truncation_starves_other_files.py` and `test_punch_starves_writes.py` in `tests/system/regressions/core`.

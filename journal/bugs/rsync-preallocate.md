# rsync --sparse --preallocate added a byte to files of odd size (2.9)

**Found by** an independent tester (a model), area a studio's programs.

**Symptom.** rsync succeeded, and each copy of a file of odd size was one byte too long.

**Cause.** rsync allocates one byte more than it needs, and truncates only if `st_blocks` then covers more than it wrote. `fallocate` left `st_blocks`
at zero.

**Fix.** While the file stays open, the mount's `st_blocks` covers the span that `fallocate` has added since the last truncation or hole punch. Other
mounts and later opens show the stored bytes, since no space is reserved.

**Cost.** None.

**Test.** `tests/system/regressions/mount/test_rsync_preallocate_adds_byte.py`.

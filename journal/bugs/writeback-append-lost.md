# With --writeback, a lookup between appends lost records (1.22)

**Found by** an independent tester (a model), area strict mounts.

**Symptom.** With `access` after each `pwritev2(RWF_APPEND)` on a write-only descriptor, the file kept 10 of 20 records. With `O_APPEND` the offsets
were wrong.

**Cause.** A LOOKUP does not wait for the child's buffer. Its reply lowered the kernel's size, because the test for a buffer applied only to readable
files.

**Fix.** Such a reply is discarded for every file with a buffer. The commit of a buffer also discards the replies in progress, which may have read the
size before it.

**Cost.** One notification for each committed buffer.

**Test.** `tests/system/regressions/mount/test_writeback_append_lost.py`.

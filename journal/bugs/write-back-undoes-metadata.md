# A write-back undid a later futimens or setcap (1.26)

**Found by** an independent tester (a model), area reports of other filesystems' bugs.

**Symptom.** A program filled a file through a mapping and then set its time or capabilities. Both were gone after `msync`.

**Cause.** The kernel keeps dirty pages across SETATTR and SETXATTR, and their write-back is an ordinary write.

**Fix.** A request that sets the modification time, a set-ID bit or `security.capability` first drops the file's mapped pages, and waits for their
commits.

**Cost.** The mappings of that file fault their pages in again.

**Test.** `tests/system/regressions/mount/test_write_back_undoes_metadata.py`.

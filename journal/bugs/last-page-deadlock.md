# sendfile from the last possible page deadlocked with another host's write (3.37)

**Found by** an independent tester (a model), area access control and extreme input.

**Symptom.** `sendfile` from the last page of a file of 2^63-1 bytes never returned, and other hosts' writes of the file failed.

**Cause.** The kernel shortens that READ by one byte. The drop of pages went around the unaligned range, and so began inside the READ's locked page.

**Fix.** The range of an unanswered READ is rounded up to whole pages.

**Cost.** None.

**Test.** `tests/system/regressions/mount/test_last_page_deadlock.py`.

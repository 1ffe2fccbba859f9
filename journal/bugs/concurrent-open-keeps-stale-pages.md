# `sendfile` returned overwritten bytes after concurrent opens (regression of 1.6)

**Found by** an independent tester (a model), area mounts. No release has this bug.

**Symptom.** Four processes opened a file with `O_RDWR` at once, after another host's write had returned. 2 to 4% of their `sendfile` calls returned
the bytes from before that write.

**Cause.** A closed file gets no invalidations, so its next open must drop its pages. Since [1.6](read-into-mapping-lost.md), an open kept them if
another handle allowed a writable mapping. That handle counted before its opener had run the kernel's drop.

**Fix.** An open keeps such pages only once the earlier ones are known to be gone: after a page READ through a new handle, or a drop by the daemon.
The second open makes that drop if there has been neither.

**Cost.** At most one drop while the file stays open.

**Test.** `tests/system/regressions/mount/test_concurrent_open_keeps_stale_pages.py`.

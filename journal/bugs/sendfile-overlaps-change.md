# sendfile returns zeros, or parts of two versions: not fixed (K11, K12)

- **Found by** the history checker, and listed by a review of the journal and the docs.
- **Symptom.** `sendfile` or `splice` returns zeros that nobody wrote if it overlaps a truncation, or an append on Linux 6.5 to 7.3. One call can also
  return pages from before and after one atomic write.
- **Cause.** The kernel passes references to its cached pages, a few at a time. A truncation zeroes the rest of the last page, even while a pipe or
  socket still holds it, as on ext4. No request marks the start or the end of a call.
- **What was tried.** No fix was built. The daemon cannot reach a page that a pipe holds. To keep one version for a whole call, a write would have
  to wait for the receiver of each `sendfile`. Failing the READs of the page cache would also fail mappings.
  An independent tester (a model) saw no zeros beside appends in 80 million calls, on a kernel without preemption. So that case has no test.
- **Test.** `regressions/mount/test_sendfile_overlaps_change.py`, which is expected to fail.

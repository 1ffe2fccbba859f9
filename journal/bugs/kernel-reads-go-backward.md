# `sendfile` showed older contents than an earlier `pread` (2.15)

- **Found by** an independent tester (a model), area `container`.
- **Symptom.** While another host wrote a file, one thread got the new bytes from `pread`, and then the old ones from `sendfile`.
- **Cause.** The masters answer a read with a change whose invalidation is still on its way. The daemon updated the kernel before that reply only if
  the file had grown. For `fstat`, see [2.35](stat-during-extension.md).
- **Fix.** A READ with newer contents waits until the older pages are gone. Two cases remain. Until the write returns, `sendfile` can still be older
  than a read on another mount, or than a time that `stat` has shown; the masters would have to withhold a change until its invalidations end. And on
  Linux 7.3, `stat` can show the cached size during an own extension of a file that the mount does not have open for reading.
- **Cost.** Such a READ waits for the invalidation, at most 20 ms, and then for the drop.
- **Test.** `regressions/mount/test_kernel_reads_go_backward.py`.

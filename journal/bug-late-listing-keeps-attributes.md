# A late listing can restore old attributes on a read-only lagging mount: not fixed

- **Found by** a reviewer (a model), in the simulator. It has not been shown on a real kernel.
- **Symptom.** `stat` of a directory showed the attributes from before a change that the view already included, which breaks P4.
- **Cause.** From a trace: a READDIRPLUS reply granted the attributes, and its caller applied it 21 ms later. Meanwhile the daemon invalidated the
  inode and moved the view, and the kernel evicted the inode. The late reply then created it again, with the old attributes and a timeout.
  `MetadataGrants::try_end_attributes` leaves a blocked caller to a barrier only if the invalidation finds no inode. It assumes that any other
  invalidation discards the late reply, but an eviction erases that. The function is the same in 0.2.0.
- **Not fixed.** Raising the barrier for every blocked caller may suffice, and was not tried. Whether a real kernel guards a new inode against such a
  reply was not checked.
- **Test.** No directed test exists. When this was written, seed 301 of `KernelCacheTest.CachedPathsFollowTheViewAndNoCallFails` showed it, with the message
  "a call used outdated attributes". That was one of 936 runs of the two tests.

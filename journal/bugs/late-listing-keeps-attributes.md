# A late listing restored old attributes on a read-only lagging mount

- **Found by** a reviewer (a model), in the simulator. It has not been shown on a real kernel.
- **Symptom.** `stat` of a directory showed the attributes from before a change that the view already included, which breaks P4.
- **Cause.** A READDIRPLUS reply granted the attributes, and its caller blocked before it had applied them. Meanwhile the daemon invalidated the
  inode and moved the view, and the kernel evicted the inode. The late reply then created it again, with the old attributes and a timeout.
  `MetadataGrants::try_end_attributes` left a blocked caller to a barrier only if the invalidation found no inode. It assumed that any other
  invalidation discards the late reply, but an eviction erases that. The function is the same in 0.2.0.
- **Fix.** Each blocked caller is left to a barrier, which invalidates the inode again once the caller has released the directory's lock. That
  invalidation can discard a GETATTR reply, so it is now recorded like any other.
- **Cost.** Walks through the directory wait for that caller, if one of the listed inodes changes meanwhile.
- **Test.** `LateListingTest.EvictedInodeGetsNoOldAttributes`. Seed 301 of `KernelCacheTest.CachedPathsFollowTheViewAndNoCallFails` first showed it.
- **Not covered.** The barrier is in the listed directory. If the change moved the inode to another one, a LOOKUP there could overlap the late reply, and
  show its attributes until the barrier ends. This follows from reading the code, and no run has shown it.

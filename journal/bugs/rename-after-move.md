# A rename in a moved directory detached the mounts below it (rename_after_move_detaches_mount)

- **Found by** an independent tester (a model), area `mountfixes`.
- **Symptom.** A thread's last lookup was the directory `/old`, which another host renamed to `/new`. The thread's `rename("/new/a", "/new/b")` then
  detached the mounts below `/new`, so later writes went to the cluster, and `getcwd` failed with `ENOENT`.
- **Cause.** The lookups of `old` and `new` found one inode, so they passed for the [two names of one rename](../mount-rename-race.md), and the second
  got an alias. The daemon's walk had already moved the entry to `/new`, and the kernel dropped it because of the other node ID.
- **Fix.** `LookupHistory` records each entry that a walk has reached. A lookup of that directory under another name, from before that walk, belongs
  to a call that has ended: the lock of a rename would have prevented the move. Forgetting all lookups in the parent would be unsafe, because a walk
  that moves nothing takes no lock.
- **Cost.** One more hash table probe for each lookup, and a table of at most 65,536 names.
- **Test.** `regressions/mount/test_rename_after_move_detaches_mount.py`.
- **Open.** From reading: a local rename that overlaps the other host's rename can still come before the end of the walk, and then gets the alias.
  A rename [into a moved directory](rename-into-moved-directory.md) is a separate bug.

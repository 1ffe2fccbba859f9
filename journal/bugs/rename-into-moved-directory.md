# A rename into a moved directory detached the renamed tree's mounts (rename_into_moved_directory_detaches_mount)

- **Found by** the work on [a related bug](rename-after-move.md).
- **Symptom.** Another host moved `/queue/done` to `/done`. A local `rename("/job", "/done/job")` then detached the mount on `/job/scratch` in 19 of
  40 trees, so later writes went to the cluster.
- **Cause.** The kernel cannot move an entry while a rename holds its locks, so each lookup of a moved directory in a rename got an alias. The next
  lookup of `/done` dropped that alias, with all mounts below it.
- **Fix.** A rename resolves its parents before it takes those locks. If the caller's kernel stack shows that step, the lookup gets the directory's
  own node ID, and the kernel moves the entry. This applies only while the daemon knows of a nested mount, and not again after a move has failed.
- **Rejected.** Keeping the alias for good. No mount below it would be found by the daemon's scan, or survive a restart.
- **Cost.** With nested mounts, one read of `/proc/PID/stack` for such a lookup. A failed move uses up the kernel's one repetition of the rename, so
  a second conflict would return `ESTALE`. None of 2,670 renames by three threads did, during 439 remote exchanges of their parents.
- **Test.** `regressions/mount/test_rename_into_moved_directory_detaches_mount.py`.
- **Open.** The alias remains in the first 5 s of the first nested mount (the case `recent_mount`, which is expected to fail). From reading, it also
  remains without `CAP_SYS_ADMIN`, and when a concurrent local call prevents the move.

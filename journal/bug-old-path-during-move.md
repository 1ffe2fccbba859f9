# A call through a directory's old name detached it during a remote rename (old_path_detaches_directory)

- **Found by** an independent tester (a model), area `history`.
- **Symptom.** A `stat` of `/job/file` during another host's rename of `/job` detached the mount on `/job/scratch`, so later writes went to the
  cluster. `getcwd` in that directory kept failing with `ENOENT`.
- **Cause.** The kernel revalidates the old name without a lock, and invalidates the entry after `ENOENT`, even if the daemon has moved it meanwhile.
- **Test.** `regressions/mount/test_old_path_detaches_directory.py`, which is expected to fail.

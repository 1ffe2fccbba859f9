# A call through a directory's old name detached it during a remote rename (old_path_detaches_directory)

- **Found by** an independent tester (a model), area `history`.
- **Symptom.** A `stat` of `/job/file` during another host's rename of `/job` detached the mount on `/job/scratch`, so later writes went to the
  cluster. `getcwd` in that directory kept failing with `ENOENT`.
- **Cause.** The kernel revalidates the old name without a lock, and invalidates the entry after `ENOENT`, even if the daemon has moved it meanwhile.
- **Fix, for `getcwd` only.** The kernel repeats the lookup after it has invalidated the entry. That request now starts another walk, which restores it.
- **Cost.** One walk for each such lookup, and the name of each followed directory in memory.
- **Test.** `regressions/mount/test_old_path_detaches_directory.py`.
- **Open.** The mounts are still detached (the case `nested_mount`, which is expected to fail). From reading, `getcwd` also still fails after the lookup
  of a caller outside the daemon's PID namespace.

| Attempt to keep the mounts | Result |
| --- | --- |
| Answer the lookup with `ESTALE`, and delay the repeated call until the entry has moved | Built. The mount was still detached on Linux 7.3, which appears to treat that error like `ENOENT` |
| Answer with `EINTR` or `ENOMEM` | Not built. [They keep the entry](../mount-lookup-errors.md), but the caller gets them in place of `ENOENT` |
| Confirm the old name, and fail the caller's next GETATTR with `ESTALE` | Not built. No request follows for `O_PATH` or a mount point, so the old name would resolve |

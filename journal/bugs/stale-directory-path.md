# `rm -rf` of an old name emptied a published build (8.2)

- **Symptom.** Host A renamed `staging` to `42`. On a writable lagging mount, host B then ran `rm -rf staging`, which emptied `42`.
- **Cause.** The [earlier fix](stale-path-change.md) classified each system call by itself. A directory open or a `chdir` changes nothing, so the
  view resolved it, and the `unlinkat` that followed named only the directory's inode.
- **Fix.** A master also resolves `chdir`, `chroot` and each open with `O_DIRECTORY` or `O_PATH`.

| Question | Options | Choice |
| --- | --- | --- |
| A directory can be opened with `O_RDONLY` alone, as by Python's `shutil.rmtree` | Resolve each open at a master, which ends the benefit of a lagging mount. Ask a master only for the last component, which misses a renamed ancestor | Its OPENDIR fails once with `ESTALE`. The kernel then walks the path again, and that walk goes to a master |
| `ls` and `cd` must work without a quorum | Use the view after a timeout of the lookup. But that lookup also waits for the view, so a stalled cache, the very case of the bug, would cause the fallback | A separate probe of the masters. The view answers only while that has been unanswered for 5 s |

- **Cost.** One query for each path component of these calls. The first of them in an outage takes 5 s.
- **Open.** A directory that was opened during an outage can be changed after it. Closing that needs the path as a precondition of the first change, and
  the daemon cannot tell which program's descriptor a change came through.
- **Test.** `test_mount_stale_directories.py`.

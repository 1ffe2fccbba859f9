# A writable lagging mount misjudged two kinds of lookup (1.5)

- **Found by** an independent tester (a model), area `mount`.
- **Symptom.** `open(O_RDONLY|O_CREAT)`, as in `flock(1)`, opened a file that another host had deleted, so two hosts held one exclusive lock. And
  since the [first fix](stale-path-change.md), `execve`, `chroot` and `inotify_add_watch` needed a quorum.
- **Cause.** Only an open for writing counted as a change, and the other three calls were unknown, which counts as one.
- **Fix.** Each open with `O_CREAT` resolves its path at the masters. The other three resolve it in the view.
- **Cost.** An open with `O_RDONLY|O_CREAT` needs a quorum.
- **Test.** `regressions/mount/test_read_only_create_uses_view.py` and `test_lagging_exec_needs_quorum.py`.

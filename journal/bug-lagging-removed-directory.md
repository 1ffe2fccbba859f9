# ".." of a removed working directory failed on a read-only lagging mount (lagging_removed_directory)

- **Found by** an independent tester (a model), area `history`.
- **Symptom.** [The earlier fix](bug-removed-directory-parent.md) had no effect on such a mount: `..` failed with `ESTALE`.
- **Cause.** A directory whose path has metadata grants is not followed until it moves, so `WorkingDirectories` had no attributes of it.
- **Test.** `regressions/mount/test_lagging_removed_directory.py`, which is expected to fail.

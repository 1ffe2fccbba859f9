# ".." of a removed working directory failed on a read-only lagging mount (lagging_removed_directory)

- **Found by** an independent tester (a model), area `history`.
- **Symptom.** [The earlier fix](removed-directory-parent.md) had no effect on such a mount: `..` failed with `ESTALE`.
- **Cause.** A directory whose path has metadata grants is not followed until it moves, so `WorkingDirectories` had no attributes of it.
- **Fix.** `MetadataGrants` passes on the last attributes of each held directory that is removed. They are kept until a scan finds no process in it.
- **Cost.** The attributes of at most 4,096 further directories, and one scan of the processes after such removals, at most every 5 s.
- **Test.** `regressions/mount/test_lagging_removed_directory.py`.
- **Open.** From reading, `..` still fails beyond that number, and if the removal falls between the end of the directory's grants and the next scan.

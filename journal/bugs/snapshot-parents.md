# Wrong inode numbers in `.snapshots`, and a different `..` in commands (2.34)

- **Found by** an independent tester (a model), area `studio`, and another, area `access`.
- **Symptom.** `readdir` gave each snapshot the inode number of `.snapshots`. A path that left `DIRECTORY/.snapshots/NAME` through `..` named another
  file in a command than in a mount.
- **Cause.** A listing took each entry's view from the listed directory. The commands' walk went on to the parent inside the snapshot.
- **Fix.** Listings compute the node that a lookup would find, also for `..`. The walk returns to the list of snapshots, and from there to the live
  directory.
- **Cost.** One more query for each `..` inside a snapshot.
- **Test.** `regressions/mount/test_snapshot_list_inode_numbers.py` and `test_snapshot_parent_path.py`.

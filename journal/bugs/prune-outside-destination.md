# `sync --delete` deleted outside its destination (1.13)

- **Found by:** an independent tester (a model), in the area "copy".
- **Symptom:** A directory was moved away or replaced by a symbolic link during the run. The deletions then emptied the moved
  directory or the target of the link.
- **Cause:** They reached the directory by its inode or its local path, without checking where or what it was now.
- **Fix:** In the cluster, each change of an entry has the preconditions that the destination's path still names its inode, and
  that the directory lies below it. Locally, each such call opens the directory, compares its device and inode with the listing,
  and works relative to that descriptor. A local change of attributes compares the inode just before the call.
- **Cost:** A walk of the ancestors for each change on the masters, and three more local system calls.
- **Test:** `tests/system/regressions/tools/test_prune_outside_destination.py`.

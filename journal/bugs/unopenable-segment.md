# One segment file that could not be opened prevented a start (3.27)

Found by an independent tester (a model) of suspected code.

- **Symptom:** masters with one damaged ext4 inode each exited with "Bad message".
- **Cause:** the start tolerated only a missing file.
- **Fix:** such a file counts as empty. It can be neither removed nor renamed, so its chunks go to a file with the suffix `.replacement`. An error
  must last for 3 s before a file is replaced, and also before an unreadable block is overwritten with zeros.
- **Cost:** the old file takes space until `fsck` has repaired or removed it.
- **Tests:** `test_unopenable_segment_stops_node.py`.

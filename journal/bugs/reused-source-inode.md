# A copy had the contents of a deleted file (2.5)

- **Found by:** an independent tester (a model), in the area "reports".
- **Symptom:** A new source file got the inode number of a deleted one, and its copy became a hard link to the copy of that.
- **Cause:** The table of hard links knew a file only by its device and inode number.
- **Fix:** Its key also has the size, the modification time and the change time.
- **Cost:** The links of a file that changes during the run become separate copies.
- **Test:** `tests/system/regressions/tools/test_reused_inode_gets_other_contents.py`.

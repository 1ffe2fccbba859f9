# `EINTR` from a create that had run (2.14)

- **Found by** an independent tester (a model), area `history`.
- **Symptom.** `open(O_CREAT|O_EXCL)` failed with `EINTR` although it had created its file, so its repetition got `EEXIST`.
- **Cause.** After the CREATE, the same call sends a GETATTR to check the new file's permissions, and a GETXATTR unless the caller owns it. Those
  counted as queries, which a signal ends with `EINTR`.
- **Fix.** `follows_create` recognizes them by their thread and inode, and an interrupt then gives `EIO`, as for any change whose outcome is unknown.
- **Cost.** Once an anonymous caller has created a file, each interrupted `stat` of a file by such a caller gives `EIO`.
- **Test.** `regressions/mount/test_interrupted_create_has_run.py`.

# A writable lagging mount changed the file of an old name (1.5)

- **Found by** an independent tester (a model), area `lagging`.
- **Symptom.** After another host had renamed or deleted a file, `open(O_CREAT|O_TRUNC)` and `truncate` of its old name succeeded on that file. A
  `rename` between two former hard links succeeded and changed nothing.
- **Cause.** The kernel names the file of such a change by the inode that it has looked up, and the lookup came from the view or from a cached entry.
- **Fix.** A writable mount lets the kernel cache no name or attribute. It sends each lookup to a master, unless the call is known to change nothing.
  Preconditions alone were rejected: OPEN and SETATTR do not say whether they came by a path, and the rename sends no request.
- **Cost.** Each path component of a change takes a query to a master, and each of a read reaches the daemon. Calls that the daemon cannot classify,
  such as those of 32-bit programs, need a quorum even to read. Read-only mounts are unchanged.
- **Test.** `regressions/mount/test_create_opens_deleted_file.py` and `test_path_change_uses_stale_inode.py`.

# ".." of a removed working directory failed with ESTALE (removed_directory_has_no_parent)

- **Found by** an independent tester (a model), area `mountfixes`.
- **Symptom.** Some seconds after the removal of a working directory, `open("../file")` and `chdir("..")` failed with `ESTALE`.
- **Cause.** The [kernel checks permissions](kernel-permission-checks.md), so it asks for the directory's attributes and ACL before it follows
  `..`. The masters had reclaimed the directory.
- **Fix.** `WorkingDirectories` keeps the last attributes of each directory that it follows and of its nearest 32 ancestors, and they answer these two requests once the directory
  is reclaimed. Keeping them for each directory in the kernel's cache would have needed memory without a bound.
- **Cost.** The attributes of at most 4,096 directories, with those ancestors.
- **Test.** `regressions/mount/test_removed_directory_has_no_parent.py`.
- **Open.** From reading, `../..` can fail on a read-only lagging mount if the parent is removed too. `..` also fails after a restart of the daemon, and
  for users other than the owner if the directory had an ACL.

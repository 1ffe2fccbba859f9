# `quorumfs wait` said that a path in a mount is not in one (5.13)

- **Found by** an independent tester (a model), area `suspects`.
- **Symptom.** It failed for a path that did not exist yet, if the user could not read the volume's root or the operand was a local symbolic link to
  that path.
- **Cause.** It went to the lexical parent after each error, and so past the mount point or the link.
- **Fix.** It follows dangling links, and a mount also answers under a `system.` name, for which the kernel requires no read permission.
- **Cost.** None.
- **Test.** `regressions/tools/test_wait_leaves_mount.py`.

# Two mappings of one file stop sharing pages (2.28)

- **Found by** an independent tester (a model), area `container`.
- **Symptom.** The daemon has its own PID namespace, and is paused while another host extends a mapped file. A second mapping by a caller outside then
  misses the stores of the first.
- **Cause.** From reading: while a file may have [late copies](../late-copies.md), a lookup gets an alias, which is a second kernel inode with its own
  pages.
- **Not fixed.** The alias lets a new open read although the [fence denies the old descriptors](fence-denies-read.md), so it can go only with that
  bug. Such callers are now [refused by default](weak-mounts-admitted.md), and the bug remains with `--weak-coherence`.
- **Test.** `regressions/mount/test_pid_namespace_splits_mappings.py`, which is expected to fail.

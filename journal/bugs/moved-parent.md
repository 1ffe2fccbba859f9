# `../output` led to the old parent after another host's rename (1.25)

- **Found by** an independent tester (a model), area `suspects`.
- **Symptom.** `open("../output", O_TRUNC)` truncated a file in the old parent: always through a descriptor, and on a writable lagging mount while
  other processes created files in the old parent.
- **Cause.** Only working directories were followed. And the kernel cannot move an entry while a call holds the old parent's lock, so the view went on
  without the move.
- **Fix.** The kernel sends a GETATTR of a directory before it takes its `..`. If that shows a higher `move_count` than the last lookup did, the
  daemon moves the entry first. While a move is pending, that GETATTR waits, and so do `quorumfs wait` and the path walk of each call that would take
  a lock which the move needs.
- **Cost.** One commit and one walk at the first use of a moved directory's descriptor. Renames, and changes of the old parent, wait for a pending
  move.
- **Test.** `regressions/mount/test_parent_of_moved_directory.py`.
- **Open.** `getcwd` sends no request, so it shows the old path until the calls that hold those locks have ended. The waits end after 20 s, and need
  `CAP_SYS_ADMIN` for changes.

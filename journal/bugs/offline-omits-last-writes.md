# `--offline` omits the last acknowledged writes (K5)

- **Found by** a review of the journal and the docs.
- **Symptom.** All nodes were killed just after a `write`. Read alone, both the former sequencer and the slave showed the file empty.
- **Cause.** A log records a commit only with a later entry, and a slave returns to its last checkpoint. See [offline reads](../offline-reads.md).
- **Open.** A lone master cannot tell its last entry from one that was never committed, and showing that would break
  `test_uncommitted_change_is_not_shown`. Recording each commit before the reply takes a second flush and round trip for every write, and a slave would
  need a log. Neither was built. No change can help a survivor that was outside the write's majority.
- **Test.** `test_offline_omits_last_writes.py`, expected to fail.

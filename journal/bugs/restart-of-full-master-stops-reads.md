# With one master down, a restart of a master with a small disk stops the cluster (open)

- **Found by** an independent tester (a model), area `core`.
- **Symptom.** One of three masters has a disk smaller than the data, and another is down. After a clean restart of the small one, reads and deletions
  fail with `no_quorum`. No data is lost. 0.2.0 does the same.
- **Cause.** At its start, a master assumes that it acknowledged every chunk up to the end of its log, including those that it refused with `no_space`.
  `wait_for_acknowledged_data` needs all of them on its disk, where they do not fit, or on a majority without it, which does not run.
- **Not fixed.** Nothing on the disk tells a refused chunk from one that was acknowledged and then lost. Exempting a full master would therefore
  let it serve after the loss of a copy that a majority depended on. A safe fix needs a durable record of what the master has refused or secured,
  which a restored older chunk directory invalidates. That is a change of format, and was not attempted.
- **Avoiding it.** Restart such a master only while the others run. Otherwise start the missing master, or enlarge the disk.
  `node trust-disk` also ends the outage, and is safe only if that disk has lost nothing.
- **Test.** `regressions/core/test_restart_of_full_master_stops_reads.py`, which is expected to fail.

# A `rename` across a daemon restart succeeded without an effect

- **Found by** `test_calls_are_right_while_daemons_and_supervisors_are_killed`, once in about 30 runs at a load average of 70 to 200.
- **Cause.** The kernel looked up the source at one daemon, another host made the same rename, and the next daemon answered the lookup of the
  destination. Both names then had one inode, for which the kernel reports success by itself. [The remedy](../mount-rename-race.md) needs the
  thread's previous lookup, which had died with the daemon.
- **Fix.** `SavedLookups` keeps each thread's last two results in the supervisor's memory. Treating every thread without a history as suspect was
  rejected: the first lookup of each new `mv` would give its parent directory an alias for as long as that daemon runs.
- **Cost.** A hash and a few stores for each lookup of a writable mount, and up to 1.8 MiB.
- **Test.** `test_rename_race.py::test_rename_whose_lookups_span_a_daemon_restart_has_an_effect`.
- **Open.** A thread whose ID differs by a multiple of 32,768 replaces the record, if it looks up a name between the two lookups.

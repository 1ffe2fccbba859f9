# Two rare violations in the test that kills daemons: not fixed

- **Found by** the project's CI and its repetition: `test_calls_are_right_while_daemons_and_supervisors_are_killed` showed each once in about 30 runs, on
  32 cores with a load average of 70 to 200.
- **A `rename` succeeded without an effect.** It renamed `b` to `c` across a restart of its daemon, while another host did the same. Inferred from the history: the
  kernel's lookup of `b` preceded the other rename and that of `c` followed it, so both gave one inode, for which the kernel reports success without a request.
  A daemon prevents that by remembering each thread's lookups, which the next daemon lacks. A fix would keep them in shared memory. It was not built.
- **A `copy_file_range` returned 0 before the end of the file,** on the strict mount that had extended the file at least 24 ms earlier. It took 0.1 ms, so the kernel
  presumably had an old size. The cause is unknown, and that history was not kept.
- **Test.** That test, which is unchanged and exempts neither, so it can fail again. Neither has a test that reproduces it.
- **Schedule.** `scripts/test all` ran the system and regression tests together, which left each cluster two cores instead of four. It now runs them in
  sequence again, and takes about 11 minutes longer. That fixes neither bug.

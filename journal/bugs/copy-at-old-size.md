# `copy_file_range` returned 0 before the end of the file

- **Found by** `test_calls_are_right_while_daemons_and_supervisors_are_killed`, once in about 30 runs at a load average of 70 to 200. The same strict
  mount had extended the file 24 ms earlier, and the call took 0.1 ms, so the kernel had an old size. That history was not kept.
- **Causes.** Reading the code showed two that fit. Which of them that run met is unknown.
  1. An asynchronous write that begins within the kernel's size holds no lock, and the kernel does not raise the size after it. If the size was
     reduced meanwhile, after a truncation or from the inflated size of a restart, it stayed too small while the daemon counted on the kernel.
  2. The thread that raises the size counted as finished once it had slept uninterruptibly in three checks 1 ms apart, since it then usually waits
     for a page. A page fault before its system call looks the same, and lasts that long on an overloaded machine.
- **Fix.** The daemon raises the size itself for the writes that are in progress at a reduction, or arrive before the first later one has committed.
  A raising thread counts as blocked only inside its `writev`.
- **Cost.** One short-lived thread for the first extending write after a truncation, if the file is open for reading.
- **Test.** `LateCallerTest.AsynchronousWritesThatAReductionOvertakesRaiseTheSize`, and `ThreadProbeTest`, which covers the check but not the race.
- **Open.** A write that `--writeback` buffers still relies on the kernel.

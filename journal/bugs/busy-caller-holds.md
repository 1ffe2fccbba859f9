# A finished `stat` blocked opens while its process ran in the kernel (3.11)

- **Found by** two independent testers (models), areas `reports` and `stress`.
- **Symptom.** After `test -f log && exec dd if=/dev/urandom ...`, opens of the log hung and other hosts' appends failed.
- **Cause.** The proof that a caller had finished was sleep or CPU time in user mode, and this thread had neither.
- **Fix.** Two ticks of system time now end the hold as blocking does. They are no proof, since removing many pages takes longer. So the daemon drops
  all pages, serves none that the caller could clear, and takes two further ticks as the proof. The watch for late copies accepts system time too.
- **Cost.** Such an open waits about 20 ms.
- **Test.** `regressions/mount/test_finished_stat_blocks_open.py`, `regressions/mount/test_system_time_blocks_writers.py`.

# The fence disabled `ETXTBSY` (2.2)

- **Found by** an independent tester (a model), area `studio`.
- **Symptom.** `cp` and mold overwrote a program that ran from the same mount, which then crashed or ran the new code.
- **Cause.** Linux 7.3 does not deny writes of a running program on a filesystem with a fanotify permission mark, such as the fence.
- **Fix.** A daemon with a fence counts each file's handles for execution and for writing. It refuses an open of the other kind, and a `truncate`,
  with `ETXTBSY`. A RELEASE is asynchronous, so it first waits for the file's readahead and write-back, and for 100 ms more.
- **Cost.** A refusal takes 100 ms. A dynamic linker stays busy while it is mapped. As on NFS, another host can still overwrite a running program.
- **Test.** `regressions/mount/test_running_program_overwritten.py` and `test_mount_busy_programs.py`.

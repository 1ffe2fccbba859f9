# A daemon that could not observe its callers blocked writes for ever (3.16)

- **Found by** an independent tester (a model), area `history`.
- **Symptom.** With the daemon in a PID namespace but the host's `/proc`, appends hung, and other hosts' writes of the file failed with `EIO`.
- **Cause.** Only thread ID 0 counted as anonymous. The `stat` of any other thread, such as the daemon's own fence thread, held the file's version
  until a proof that `/proc` could never give.
- **Fix.** Each thread that `/proc` does not show is anonymous, also under `hidepid`. Its reply is discarded, and so needs no proof.
- **Cost.** Such a thread's `stat` of a changed file takes a refresh.
- **Test.** `regressions/mount/test_pid_namespace_write_hang.py`.

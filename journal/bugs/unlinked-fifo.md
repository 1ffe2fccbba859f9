# An unlinked FIFO failed `fstat` with `ESTALE` (5.5)

- **Found by** an independent tester (a model), area `strict`.
- **Symptom.** Seconds after `mkfifo p; exec 3<>p; rm p`, `fstat` and `fchmod` of the descriptor failed, and so did `cat`.
- **Cause.** The kernel opens a special file without a request, so the masters knew of no opener and reclaimed it.
- **Fix.** `SpecialFiles` keeps the last attributes of each special file in the kernel's cache. Once the masters have reclaimed the file, they answer
  a GETATTR and take a SETATTR. Such a file has no contents in the cluster.
- **Cost.** About 120 bytes for each cached special file.
- **Test.** `regressions/mount/test_unlinked_fifo_stale.py`.
- **Open.** A daemon restart loses those attributes. An `O_PATH` descriptor keeps no unlinked regular file alive either.

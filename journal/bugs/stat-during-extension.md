# `fstat` showed the old size during an own extension (2.35)

- **Found by** one run of `test_changes_are_seen_while_daemons_and_nodes_fail`, in 1 of 16,196 calls.
- **Symptom.** `fstat` on a strict mount returned the old size within 4 ms after another call had shown the new one.
- **Cause.** A minimal FUSE server showed a rule of Linux 7.3 that 6.12 lacks: while an extending `ftruncate` or `fallocate` runs, `stat` returns at
  most the kernel's cached size, whatever the reply says. The daemon counted that size as raised from its reply on, although the caller raises it only
  when it runs. That this caused the recorded failure is an inference.
- **Fix.** If the file is open for reading, the daemon raises the size before it replies, as it did for mappable files.
- **Cost.** One job of a thread for each such extension.
- **Test.** `regressions/mount/test_kernel_reads_go_backward.py`, case `fstat_size`. [Two cases remain](kernel-reads-go-backward.md).

# A daemon without `CAP_SYS_PTRACE` denied valid calls on FIFOs (5.9)

- **Found by** an independent tester (a model), area `container`.
- **Symptom.** `lstat`, `open(O_RDONLY)` and `unlink` of another user's 0644 FIFO failed with `EACCES`.
- **Cause.** The LOOKUP of a special file checked the access that the caller's system call needed. If `/proc` did not show that call, it demanded read
  and write access.
- **Fix.** The check is deleted, since [the kernel makes it](kernel-permission-checks.md).
- **Cost.** None of its own.
- **Test.** `regressions/mount/test_no_ptrace_denies_special_files.py`.

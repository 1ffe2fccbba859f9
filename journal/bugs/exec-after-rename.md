# An `exec` after a local rename unmounted the filesystems below it (2.10)

- **Found by** an independent tester (a model), area `studio`.
- **Symptom.** `[ -e old ] && mv old new && exec new/program` detached a tmpfs below `new`, and broke `getcwd` and `/proc/self/exe`.
- **Cause.** The thread's last two lookups had found one inode under two names, so the daemon took them for those of a rename. Its alias made the
  kernel drop the entry.
- **Fix.** A rename holds the locks of its directories from its first lookup on. So each own rename proves that all earlier lookups in its directories
  belong to no rename in progress, and `LookupHistory` ignores them.
- **Cost.** 16 bytes for each of up to 65,536 directories.
- **Test.** `regressions/mount/test_exec_after_rename_detaches_entry.py`.

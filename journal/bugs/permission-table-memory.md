# The table of the kernel's permissions grew by 68 bytes for each file

- **Found by** the project's CI: `test_memory_levels_off_under_repeated_find` measured a growth of 4.7 MB, and allows 4.2.
- **Symptom.** A mount daemon grew by about 1.7 MB for each 25,000 files that entered the kernel's cache, outside `memory_limit`. Version 0.2.0 did not grow.
- **Cause.** A regression from [the fix of 4.2](discarded-permissions.md). An entry of `PermissionTable` took 48 bytes, and a node of its tree held five.
  A build that records nothing in the table did not grow.
- **Fix.** An entry takes 16 bytes. Each distinct combination of mode, owner and group is stored once, and only aliases need the inode number in their key.
  Three runs grew by -0.1, 0.9 and 1.4 MB, against 3.4 to 4.7 MB before.
- **Cost.** About 25 bytes for each file remain, until the kernel evicts its inode. The combinations stay until the daemon ends, and so does the entry of a file
  that had 2^29 lookups without an eviction.
- **Test.** `test_mount_memory.py::test_memory_levels_off_under_repeated_find`, unchanged. Without the fix it fails only in some runs.

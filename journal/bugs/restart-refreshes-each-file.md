# A restarted daemon refreshed every cached file

- **Found by** the project's CI: `test_samba_partial_listing[restart]` exceeded its 120 s. At first that was wrongly taken for overload.
- **Symptom.** After a daemon restart, an SMB listing of 1,500 unchanged files took three times as long.
- **Cause.** A regression from [the fix of 4.2](discarded-permissions.md). A new daemon did not know which permissions the kernel had, so the first use
  of each cached file started two threads, each with a detached mount.
- **Fix.** Shared memory has the permissions that the kernel certainly has of each recent file. They are saved for the reply that creates the inode and
  after a verified refresh, and removed before any reply that differs. A file with no such record is refreshed as before.
- **Cost.** Up to 768 KiB of shared memory, for 32,749 files. With a first size of 6 MiB, the daemon once exceeded the limit of
  `test_memory_levels_off_under_repeated_find` by 1 MB. Side by side on a loaded machine, the Samba test took 33 s, against 99 s before and 30 s with no restart.
- **Test.** `test_restart_refreshes_each_file.py`.

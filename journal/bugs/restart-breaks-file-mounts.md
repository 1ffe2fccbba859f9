# A daemon restart broke overlays and mounts of files, and detached mounts on files (1.24, K9)

**Found by** two independent testers (models), for containers and for reports.

**Symptom.** After one `SIGKILL` of the daemon, a bind mount of a file and the used files of an overlay failed for ever. A mount on a file was detached, so the next write replaced the cluster's file.

**Cause.** Each daemon gave regular files a new generation, to keep its predecessor's handles apart. The kernel then marks the old inode bad and invalidates its dentry, and a bind mount never makes the lookup that would find the new one.

**Fix.** Inodes are never replaced. Shared memory counts each file's reading handles. While a dead daemon's are open, the file has no pages and an inflated size. The first `GETATTR` or open
adopts it: the daemon opens it too, until the last old handle is released. Its lease keeps the shared cache right, so an old descriptor gets current data or an error. That also removes the race of K9,
and the old mode that such a file kept (4.2). Old mappings now share pages with new ones, so the write-back of a file that was locked fails while an old handle remains.

**Cost.** A release that is lost with the daemon keeps the file open until the kernel forgets the inode. Opening a program that was running at the restart drops its pages, so the old process gets `SIGBUS` sooner.
If neither root nor the caller may read an old reader's file, opening it for writing fails with `EACCES` until that reader has closed it.

**Tests.** `test_restart_breaks_file_mounts.py`, `test_restart_detaches_mount_on_file.py`, `test_restart_keeps_old_mode.py`, and those of dead daemons' handles and locks in `test_mount_supervisor.py`.

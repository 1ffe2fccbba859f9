# A mount's processes waited for their own mount (3.17)

**Found by** two independent testers (models), for reports and for connectors.

**Symptom.** With `LD_LIBRARY_PATH` or the configuration below the mount point, a restarted daemon hung the mount for ever. An ordinary user's mount hung at its start with that variable, and at `SIGTERM` with such a `PATH`.

**Cause.** The dynamic linker, `posix_spawnp` and the configuration's reader sent requests that nobody answered.

**Fix.** Before it mounts, the first daemon removes paths below the mount point from its search variables, and refuses a configuration or credential there. For other routes, such as a bind mount, the supervisor
fails all requests once a daemon has been starting for 10 s, which releases the daemon too.

**Cost.** A configuration that the mount covers must be moved.

**Tests.** `test_restart_waits_for_own_mount.py`, `test_user_mount_sigterm_hangs.py`, `test_restart_ends_a_wait_for_the_own_bind_mount`.

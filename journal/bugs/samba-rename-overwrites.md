# An SMB rename that must not replace overwrote its destination

**Found by** an independent tester (a model) for connectors.

**Symptom.** After a `SIGKILL` of the daemon, or a short outage, `rename draft final` without ReplaceIfExists destroyed `final`.

**Cause.** smbd takes a failed `stat` of the destination for its absence, and renames without `RENAME_NOREPLACE`. The supervisor failed every request in flight, and a mount without `--hard` fails calls after its timeout.

**Fix.** Queries in flight are kept in shared memory, and the next daemon answers them. Calls also wait out the restart backoff, unless daemons fail to start. The mount cannot make Samba handle a timeout,
so the example share refuses clients unless the new attribute `quorumfs.hard` exists.

**Cost.** A copy of 320 bytes for each query. The caller of a kept query cannot be killed until the next daemon runs.

**What remains.** Queries fail if a thread of the dead daemon waits for a kernel lock for 250 ms, since the holder may be one of them. They also fail if daemons cannot start, after three replays, and beyond 2,048 at once.

**Tests.** `test_samba_rename_overwrites.py`, `test_query_in_flight_is_answered_by_the_next_daemon`, `test_share_refuses_a_mount_whose_calls_can_time_out`.
The case `outage_without_hard` of the first is expected to fail: it removes the share's check for `--hard`.

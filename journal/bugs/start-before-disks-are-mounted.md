# A start of 0.1.0 on empty mount points makes the real disks stale (K27)

- **Found by** [an audit](../copies-and-coherence-audit.md#findings).
- **Symptom.** Three masters with bootstrap tokens formed a new volume. Back on their real disks, all said that those were older copies.
- **Cause.** The new logs overwrote the runtime counters. Since 444ed43 a new log starts at a distant sequence, so its counter is ignored. That also
  protects a cluster that 0.1.0 created.
- **Open** only if 0.1.0 itself runs on the empty directories. Its two logs then have sequences as close as those of two copies of one log, and the
  counter names no log. Ignoring it would accept a real rollback. A reboot before the next start removes the counter.
- **Test.** `test_start_before_disks_are_mounted.py`: `after_upgrade` passes, and `before_upgrade` is expected to fail.

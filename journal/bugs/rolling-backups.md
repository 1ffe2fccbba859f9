# Masters restored from backups of different ages never serve (3.34)

- **Found by:** an independent tester (a model), area `suspects`.
- **Symptom:** The two older masters are stale, `node trust-disk` refuses them, and `status` named no way out.
- **Cause:** The newest copy records later versions of the other disks. A stale majority has no quorum.
- **Why it stays:** The same disks result if the newest one was never restored, and was cut off while the other two acknowledged writes.
  Resuming from it would lose those writes unnoticed. That is the command to continue with a minority, which the product omits on purpose.
- **Change:** `status` and the runbook name `--offline`, which reads the newest copy, and the runbook says that copies of disks are no backup.
- **Cost:** The files must be copied into a new cluster.
- **Test:** `regressions/core/test_rolling_backups_never_start.py`. Its case `restored_cluster` is expected to fail.

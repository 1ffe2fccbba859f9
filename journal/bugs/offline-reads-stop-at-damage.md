# One flipped bit ended all offline reads of the last slave (1.29)

Found by an independent tester (a model) of suspected code.

- **Symptom:** after the first read of a damaged leaf, `cp --offline` and `mount --offline` recovered nothing more.
- **Cause:** a slave treated page damage like a fork. The failed query was also answered with `unavailable`, which ends a whole copy.
- **Fix:** only a digest mismatch refuses offline reads, or lagging reads without a quorum. An offline query that needs a damaged page is
  answered with `EIO`. A listing then omits the attributes, and `cp` looks up each entry, so one damaged inode does not hide its siblings.
- **Cost:** none.
- **Tests:** `test_offline_copy_stops_at_damage.py`, `test_offline_copy_of_damaged_directory.py`,
  and `LatentDamage.LastSlaveServesItsIntactLeavesOffline`.

# A master restored to a copy from when it was the only one served alone (1.3)

- **Found by:** an independent tester (a model), area `quorum`.
- **Symptom:** In a cluster grown from one master to five, the first one acknowledged writes and answered strict reads by itself
  after its old disk was restored.
- **Cause:** The quorum rule counts the voters on the restored disk. With one voter it allows for no restored disk, so the master
  renewed itself before it heard a peer, and then ignored their evidence.
- **Fix:** A rebooted master whose voters are at most half of its configured masters does not campaign until a majority of those
  has answered. A sole voter also becomes stale, in any state, when a peer reports a commit that it lacks.
- **Cost:** After shrinking a cluster to half or less without updating `node.toml`, a reboot needs `node trust-disk`. If
  `node.toml` is restored together with the disk, nothing on that machine knows of the growth, and it serves until the first
  heartbeat reaches it.
- **Test:** `regressions/core/test_restored_sole_voter.py`, and `RestoredSoleVoterTest` for the restored configuration.

# An empty master bound itself to a foreign volume (3.28)

- **Found by:** an independent tester (a model), area `disks`.
- **Symptom:** With one master running on the disk of another volume, an empty one was refused for good.
- **Cause:** A master adopted the volume of the first frame from any master, and stored it.
- **Fix:** An empty master adopts a volume that a quorum has served, that a majority of the other configured masters names, or
  whose committed entry it applies. Until then it ignores the incarnations and disk versions in heartbeats.
- **Cost:** None. A master with a bootstrap token still yields to the first volume that it hears of, so that it creates no second
  one.
- **Test:** `regressions/core/test_empty_master_adopts_foreign_volume.py`.

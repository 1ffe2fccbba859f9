# One absent master and a rebooted minority stop the cluster (3.35)

- **Found by:** an independent tester (a model), area `quorum`.
- **Symptom:** Of five masters, C is down, and A and B reboot with their own disks. Four run, and none serves. The docs named only a rebooted majority.
- **Cause:** A rebooted master cannot prove that its disk is current, so each raises the quorum by one.
- **Why no fix is possible:** Take a second run. D and E are cut off, and A, B and C commit a write. C stops, and A and B reboot from copies
  of their disks from before the write. Only two disks are lost, so P7 requires that the write survives. All four running masters have
  the same disks, memory and messages as in a run without the write and the restore. A rule that serves in that run therefore serves in this
  one, and loses the write. Disk versions do not help, since D and E never saw the later ones. Only evidence that survives a reboot and not a
  restore tells the runs apart, which is what `node trust-disk` supplies.
- **Change:** P7 and the runbook state the real condition: a master is absent, and fewer than a majority have kept running.
- **Cost:** The cluster waits for the absent master or for the operator.
- **Test:** `regressions/core/test_minority_reboot_outage.py`, which is expected to fail.

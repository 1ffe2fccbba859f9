# `status` promised a spare master that did not exist (2.19)

- **Found by:** an independent tester (a model), area `operator`, `disks` and `suspects`.
- **Symptom:** It said Healthy despite a cut link between two masters, a stalled data disk, or a slave with a torn tree.
- **Cause:** Health meant only that a node served and that its log writes completed.
- **Fix:** Nodes report their oldest unfinished disk operation, and masters the voters that they cannot reach. `status` names both
  and lowers the tolerance. A slave reads all its pages after each start, and is not healthy before that.
- **Cost:** After a slave's start, `status --wait` takes as long as one read of its tree.
- **Test:** `test_status_ignores_cut_link.py`, `test_status_ignores_stalled_data_disk.py` and `test_torn_slave_tree.py` under
  `regressions`.

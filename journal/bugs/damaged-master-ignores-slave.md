# A master that had lost its tree never asked a slave (damaged_master_ignores_slave)

- **Found by:** an independent tester (a model), area `core`.
- **Symptom:** One flipped bit in the manifest or the first leaf of a single master ended the volume, although a slave held all of it.
- **Cause:** With a gap between the tree and the log, a resync started only if a master was a source.
- **Fix:** It also starts without one, and then uses the slaves, unless the log is stale. The log must [contain the slave's position](master-copies-abandoned-history.md).
- **Cost:** None.
- **Test:** `regressions/core/test_damaged_master_ignores_slave.py`.

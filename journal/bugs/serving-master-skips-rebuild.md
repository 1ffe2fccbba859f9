# A serving master never rebuilds a damaged leaf (serving_master_skips_rebuild)

- **Found by:** an independent tester (a model), in the area "recent fixes".
- **Symptom:** A sole master has one damaged leaf, and its slave is behind. Reads of the leaf fail, and the slave cannot catch up. The next checkpoint
  released the log, which lost the records.
- **Cause:** Only a failed resync started [the rebuild](first-leaf-ignores-lagging-slave.md), and no resync is requested while every source is behind.
- **Fix:** Any failed page wakes `LeafRebuilder`. It rebuilds from a lagging node whose txid has not changed for 1 s, provided that the page repair is
  postponed or a resync has failed. A checkpoint releases no log space while pages are damaged, unless the log is half full.
- **Cost:** None if the page is repaired within 1 s. After that, one position request per node and second.
- **Not covered:** A source that is behind the entries that the master retains, for example because the log was released before a read found the damage.
- **Tests:** `LeafRebuildWhileServing` in the simulator, and `regressions/core/test_serving_master_skips_rebuild.py`.

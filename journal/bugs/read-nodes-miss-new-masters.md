# Read nodes missed a quick replacement of all masters (read_nodes_miss_new_masters)

- **Found by:** an independent tester (a model), area `core`.
- **Symptom:** After three replacements within a few seconds, the slave and the cache stayed without a quorum.
- **Cause:** They asked for the membership only every 5 s, and by then knew no running master.
- **Fix:** A read node also asks as soon as its feed shows a change of the membership.
- **Cost:** None. A read node that is stopped during all replacements needs the new `node.toml`.
- **Test:** `regressions/core/test_read_nodes_miss_new_masters.py`.

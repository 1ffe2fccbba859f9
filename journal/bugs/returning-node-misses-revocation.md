# A returning node serves offline reads to a revoked credential (K49)

- **Found by** a review of the journal and the docs.
- **Symptom.** A node that was down during `credential revoke` serves `--offline` reads, and a revoked master's fetches, until it has caught up.
- **Cause.** The revocation is in the tree, and that node has an older one.
- **Fix.** None is possible. A node that starts alone has the same disk whether or not a revocation was committed meanwhile. To refuse in one case it
  must refuse in both, which ends offline reads of a last surviving node, and the recovery of masters from each other.
- **Cost.** None. `credential revoke` names each such node, and the file `revoked` closes the gap if it is copied there before the start.
- **Test.** `test_connections.py::test_returning_node_refuses_offline_reads_of_a_revoked_credential`, which is expected to fail.

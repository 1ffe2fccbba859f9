# A restored cluster's incremental backups could not be received (1.16)

Found by an independent tester (a model) of the operator's tools.

**Symptom.** A stream whose base was a received snapshot verified, but `receive` refused it with `wrong base` after the
streams that it continued.

**Cause.** The header named a snapshot by its txid and creation time in the sending cluster. The earlier streams have
those of the original cluster.

**Fix.** A snapshot that was received into `/` is also sent with its origin, which the receiver records. A base matches
by either identity, so chains that a restored 0.2.0 cluster began with a full stream continue.

**Cost.** One more field in the header. Incremental streams that 0.2.0 wrote from a received base still lack it: send
them again.

**Test.** `tests/system/regressions/tools/test_restored_cluster_breaks_backup_chain.py`

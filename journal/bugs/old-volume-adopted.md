# A client adopted the previous volume from a leftover slave (2.30)

Found by an independent tester (a model) of the operator's tools and of suspected bugs.

**Symptom.** After all masters were reinstalled, a new mount of a slave that kept running showed the old volume, and
`status` varied between runs.

**Cause.** The slave went on declaring its volume confirmed by a quorum, and clients adopt the first confirmed volume.

**Fix.** A read node withdraws the confirmation when a serving master has another volume, until one has its own again.
Meanwhile it refuses queries that name no txid, as those of a new client. Offline reads continue.

**Cost.** None. A slave that reaches no new master cannot know, and lags as in any partition.

**Test.** `test_client_adopts_old_volume.py`, `test_status_adopts_volume_of_old_slave.py` in `tests/system/regressions`.

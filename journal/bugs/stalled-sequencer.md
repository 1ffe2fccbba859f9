# A sequencer that could not apply kept its role (3.20)

- **Found by:** an independent tester (a model), area `quorum`.
- **Symptom:** While the sequencer's data disk was full, no lease, lock or session expired, and other clients' writes failed.
- **Cause:** Only the sequencer proposes expiry, from what it has applied. Its health covered log writes and the size of the
  backlog, but not the progress of apply.
- **Fix:** A master is unhealthy once a committed entry has waited 1 s without any entry being applied, so it hands over.
- **Cost:** A single transaction that takes over 1 s causes a takeover.
- **Test:** `regressions/core/test_stalled_sequencer_keeps_leases.py`.

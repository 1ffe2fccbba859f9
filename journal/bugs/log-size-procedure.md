# The runbook's procedure for `log_size` stopped one or two masters for good (3.25)

- **Found by:** an independent tester (a model), area `quorum`.
- **Symptom:** After the documented deletion of the log, the cluster stayed unavailable.
- **Cause:** A new log is stale, and leaving that state needs a quorum without it.
- **Fix:** A master resizes its log at start. It writes the hard state and the entries after its checkpoint to a new file with the
  same write sequence, and renames that. The runbook states that emptying a master needs three.
- **Cost:** A smaller size is refused after a crash if the entries since the checkpoint do not fit. Two voters still do not
  survive the loss of one disk (`test_unrecoverable_states.py`).
- **Test:** `regressions/core/test_log_size_procedure.py`, and `LogStoreTest.InterruptedResizeKeepsTheEntriesAndTheDiskState`.

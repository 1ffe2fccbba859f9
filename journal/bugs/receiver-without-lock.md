# A receive that had lost its lock overwrote the restore (1.17)

Found by an independent tester (a model) of the suspected bugs in the journal.

**Symptom.** A paused `backup receive` continued after another had finished the restore, and reverted later writes.

**Cause.** It took the `flock`, but sent its mutations without the handle, so they ran in a new session.

**Fix.** `ReceiveLock` sends every mutation, the snapshots included, through the locked handle and with the precondition
`LockHeld`.

**Cost.** One more lookup for each mutation on the masters.

**Test.** `tests/system/regressions/tools/test_paused_receiver_overwrites.py`

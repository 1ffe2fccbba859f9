# An abandoned receive admitted its stream over a tree in use (abandoned_receive_overwrites_restore)

Found by an independent tester (a model) of the operator's tools.

**Symptom.** A full stream was interrupted, and its path emptied and reused. Receiving it again overwrote the new files.

**Cause.** The leftover `-started` snapshot disabled the check for an empty directory.

**Fix.** Beside [the fix of 2.3](stale-receive-progress.md), an attempt resumes only while its staging directory
exists. A third snapshot, `-linked`, precedes the receiver's own removal of that directory, and after it no file is
written again.

**Cost.** One more snapshot for each receive. A receive of 0.2.0 that stopped in its last phase must be finished by
0.2.0.

**Test.** `tests/system/regressions/tools/test_abandoned_receive_overwrites_restore.py`

# An incremental stream was refused after a second full one (5.4)

Found by an independent tester (a model) of the operator's tools.

**Symptom.** `receive` said that the directory had changed since a snapshot of an earlier restore, although it had just
received the base again.

**Cause.** Of the snapshots with the base's origin, it took the first.

**Fix.** `find_base` takes the newest.

**Cost.** None.

**Test.** `tests/system/regressions/tools/test_receive_selects_oldest_base.py`

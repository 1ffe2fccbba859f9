# A watch took over another path's cursors (5.3)

Found by an independent tester (a model) of the operator's tools.

**Symptom.** A watch of another path that started from a cursor later released it, so its owner could not resume.

**Cause.** The label of the pins was computed from the path before that was set, so all watches had one label.

**Fix.** The `PinHolder` is created after the path is resolved.

**Cost.** The cursors of a 0.2.0 watch remain valid but are not taken over, so they last for their retention.

**Test.** `test_watch_takes_cursors_of_other_path.py` in `tests/system/regressions`.

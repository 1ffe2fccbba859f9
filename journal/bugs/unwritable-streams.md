# Commands aborted if stderr was closed or unwritable (3.40)

Found by an independent tester (a model) of the source code and the command line.

**Symptom.** `sync` got SIGABRT when its terminal closed. `mount >&- 2>&-` mounted, but reported a failure.

**Cause.** `fmt::print` throws after a failed write. A pipe could also get the number of a closed stream, which the
daemon then replaced.

**Fix.** All output goes through `print_to`, which does not throw. At the start each closed stream gets `/dev/null` in
the opposite access mode, so lost output on stdout still gives status 1.

**Cost.** None.

**Test.** `test_mount_with_closed_streams.py`, `test_unwritable_stderr_aborts.py` in `tests/system/regressions`.

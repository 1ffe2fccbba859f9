# An exclusive create ran twice after its session expired

- **Found by** the project's CI: the history of `test_calls_are_right_after_daemons_lose_their_sessions` was not linearizable.
- **Symptom.** A daemon was paused during `open(O_CREAT|O_EXCL)` until its session expired, and another host removed the new file. The call then created
  the file again, and succeeded. Version 0.2.0 passes.
- **Cause.** A regression from [the kernel's permission checks](kernel-permission-checks.md). After the CREATE, the same call sends a GETATTR. That failed
  with `ESTALE`, for which the kernel repeats the whole call.
- **Fix.** The requests that [follow a create](interrupted-create.md) fail with `EIO` instead, while the created file is open.
  An independent tester (a model) found that a first version, for any open file, failed anonymous callers' `stat` of a replaced path.
- **Cost.** An anonymous caller gets `EIO` instead of `ESTALE` for a file that an expired session has lost, if that has been open since this mount created it.
  So its `stat` of a replaced path can fail too: `test_created_path_fails_with_eio.py`, by another such tester, is expected to fail.
- **Open.** From reading: a daemon that starts between the two requests does not know of the create.
- **Test.** In `regressions/mount`: `test_create_runs_twice.py`, which failed in 2 of 3 runs without the fix, and `test_replaced_path_fails_with_eio.py`.

# An exclusive create ran twice after its session expired

- **Found by** the project's CI: the history of `test_calls_are_right_after_daemons_lose_their_sessions` was not linearizable.
- **Symptom.** A daemon was paused during `open(O_CREAT|O_EXCL)` until its session expired, and another host removed the new file. The call then created
  the file again, and succeeded. Version 0.2.0 passes.
- **Cause.** A regression from [the kernel's permission checks](bug-kernel-permission-checks.md). After the CREATE, the same call sends a GETATTR. That failed
  with `ESTALE`, for which the kernel repeats the whole call.
- **Fix.** The requests that [follow a create](bug-interrupted-create.md) fail with `EIO` instead, while the file is open.
- **Cost.** Once an anonymous caller has created a file, its `fstat` of any open file that an expired session has lost gives `EIO` instead of `ESTALE`.
- **Open.** From reading: a daemon that starts between the two requests does not know of the create.
- **Test.** `regressions/mount/test_create_runs_twice.py`.

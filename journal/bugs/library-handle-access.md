# A library handle that was opened for reading could write (4.4)

Found by an independent tester (a model) of permissions and the client library.

**Symptom.** `write_file` succeeded on a handle opened with `R_OK` on another user's 0444 file, and `read_file` on one
opened with `W_OK`.

**Cause.** Calls through a handle skip the masters' permission check, and the handle did not keep its access mask.

**Fix.** It keeps the mask. Each read, and each mutation that relies on the open, checks it and fails with `EBADF`. In a
mount the kernel does that for each descriptor.

**Cost.** None.

**Test.** `test_library_handle_access.py` in `tests/system/regressions`.

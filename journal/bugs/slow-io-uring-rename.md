# One `rename` through io_uring took 22 s (K22)

- **Found by** a [run on separate machines](../peak-on-separate-machines.md#faults), once.
- **Symptom.** On a writable lagging mount, the call returned a correct `ENOENT` after twice the client's timeout.
- **Cause.** Not proven. `/proc` shows no system call for a worker of io_uring, so `EntryBarriers` could not tell whether it held the directory's
  lock, and delayed its GETATTR for up to 10 s. A `rename` that is repeated after `ESTALE` would wait twice.
- **Fix.** A writable mount [has no entry barriers any more](directory-setxattr.md). The stall has never been reproduced, so nothing confirms that
  this was its cause.
- **Cost.** None of its own.
- **Test.** `test_mount_mixed_load.py` bounds each call on such a mount, but uses no io_uring.

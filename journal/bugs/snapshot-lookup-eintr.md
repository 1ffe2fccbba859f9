# Before Linux 7.3, lookups in a snapshot kept failing with `EINTR`

- **Found by** an independent tester (a model), area `kernels`.
- **Symptom.** During an outage, each `open` on a `--snapshot` mount failed with `EINTR`, which Python, Go and Rust repeat for ever.
- **Cause.** The repeated call should fail at the parent's GETATTR, but the kernel caches a snapshot's attributes.
- **Fix.** Such a lookup fails with `EIO`, or with `ENOMEM` if its name is in the path of a mount point.
- **Cost.** After that `EIO`, `getcwd` can fail in a snapshot's directory below that name.
- **Test.** `regressions/kernels/test_snapshot_lookup_repeats_eintr.py`.

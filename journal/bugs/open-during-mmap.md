# Threaded opens beside `mmap` blocked all worker threads (3.15)

- **Found by** an independent tester (a model), area `stress`.
- **Symptom.** On Linux 6.12, a process whose threads opened a mapped file while others called `mmap` hung, and so did all large writes of the mount.
- **Cause.** An open reads its caller's `/proc/PID/maps`, which needs `mmap_lock`, on the pool that also encodes and decodes chunks. The lock's holder
  waited for a READ or a write-back, and that for the pool.
- **Fix.** The maps are read on a pool of their own, which no READ or WRITE needs. The scans for busy threads left the shared pool too.
- **Cost.** Up to 64 more threads, started on demand.
- **Test.** `regressions/mount/test_open_during_mmap_deadlock.py`.

# A 32-bit program could not list a directory (2.27)

- **Found by** an independent tester (a model), area `reports`.
- **Symptom.** `readdir` failed with `EOVERFLOW` after `..`, and `seekdir(telldir())` repeated entries.
- **Cause.** Offsets are 63-bit hashes, and FUSE does not tell the daemon the caller's ABI.
- **Fix.** If `/proc` shows that an i386 call opens the directory, the handle numbers the offsets that it returns. Shortening the hashes was rejected,
  because a collision would skip or repeat an entry.
- **Cost.** One read of `/proc` for each `opendir`, and about 30 bytes for each entry that such a handle has listed.
- **Test.** `regressions/mount/test_readdir_overflows_32_bit.py`.
- **Open.** Callers that the daemon cannot see, other architectures, and the 63-bit inode numbers in snapshots.

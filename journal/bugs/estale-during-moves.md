# Paths that always exist failed with `ESTALE` (5.1)

- **Found by** an independent tester (a model), area `history`, and another, area `suspects`.
- **Symptom.** While another host kept exchanging two directories, 2 to 10% of the opens below them failed. So did calls from another PID namespace on
  a writable lagging mount.
- **Cause.** If the kernel cannot move an entry, it repeats the call once. The repetition got an alias only if it met the very same move. The second
  case came from entry barriers.
- **Fix.** `MoveAttempts` keeps a thread's attempt until it uses the directory or ends its walk, and each moved directory gets an alias meanwhile. A
  writable mount has had no entry barriers since [1.5](stale-path-change.md).
- **Cost.** None.
- **Test.** `regressions/mount/test_estale_during_directory_moves.py` and `test_anonymous_caller_estale.py`.

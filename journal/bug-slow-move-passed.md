# A lagging view passed a slow move of a working directory (1.25)

- **Found by:** `test_lagging_mount_moves_the_directory_before_it_shows_a_later_change`, in a run of all tests under heavy processor load.
- **Symptom:** A read-only lagging mount showed a later change while `getcwd` was still one rename behind.
- **Cause:** The view stopped waiting for a move after 15 obstructed attempts, of 2 ms each, even if the obstruction was only a thread of the
  daemon that had no processor. It also stopped after 2 s, a limit that only a strict mount needs, for its leases.
- **Fix:** During the first 5 s on a read-only mount, an obstruction counts only if a request may hold the lock that the walk or an expiry is
  blocked on. A lagging view waits for an unobstructed move for 20 s.
- **Cost:** After the rename of a working directory, a starved thread can stall a lagging mount for 20 s instead of 2 s.
- **Test:** `test_lagging_mount_waits_for_a_slow_move` in `test_mount_working_directories.py`.

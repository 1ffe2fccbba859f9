# A lagging view passed a slow move of a working directory (1.25)

- **Found by:** `test_lagging_mount_moves_the_directory_before_it_shows_a_later_change`, in a run of all tests under heavy processor load.
- **Symptom:** A read-only lagging mount showed a later change while `getcwd` was still one rename behind.
- **Cause:** The view stopped waiting for a move after 15 obstructed attempts, of 2 ms each, even if the obstruction was only a thread of the
  daemon that had no processor. It also stopped after 2 s, a limit that only a strict mount needs, for its leases.
- **Fix:** On a read-only mount, an obstruction counts only if a request may hold the lock that the walk or an expiry is blocked on. A lagging view
  waits for up to 5 s.
- **Failed attempt:** A limit of 20 s. The move [waited for every runnable thread](../moving-entries.md) of the machine, so beside starved compilers the
  view stalled and calls failed with `EIO`. The move now skips each thread whose kernel stack shows that it is in no path walk.
- **Cost:** After the rename of a working directory, a starved thread that the move needs can stall a lagging mount for 5 s instead of 2 s.
- **Test:** `test_lagging_mount_waits_for_a_slow_move` and `test_move_ignores_unrelated_starved_threads` in `test_mount_working_directories.py`.

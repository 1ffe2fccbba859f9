# A daemon restart failed the listing of an unchanged directory

Found by an independent tester (a model) of recorded histories.

- **Symptom:** on a lagging mount, a listing in progress failed with `ESTALE` if the new daemon had first listed another directory.
- **Cause:** the saved change times are indexed by handle, and each daemon counts its handles from 1. A new handle overwrote the slot of an old one.
- **Fix:** a directory keeps its slot until it is closed, and `opendir` skips the handles whose slots are in use.
- **Cost:** with over 16,384 open directories, each `opendir` scans all slots and then shares one.
- **Second fix:** `test_contended_creates_are_right_while_daemons_fail` once failed on a listing of a few entries, whose directory changed during a restart. The slot
  now also has the listing's last offset, so a caller that has received all entries gets the end. That takes 128 KiB more of shared memory.
- **Open:** if entries remain and the directory has changed, the listing still fails, because the rest of the old state ended with the daemon. A fix would keep each open
  listing in shared memory. It was not built.
- **Tests:** `test_restart_fails_lagging_listing.py`, whose case `changed` is expected to fail.

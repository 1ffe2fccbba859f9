# After all masters were restored, old descriptors reached other files (1.31)

- **Found by:** an independent tester (a model), area `suspects`.
- **Symptom:** A descriptor of an abandoned file read and overwrote a new file with the same inode number. A cache served the abandoned
  history, and `status` said Healthy.
- **Cause:** Only the volume ID was compared, which a restore keeps. Txids, inode numbers and session IDs are counters, so they repeat.
- **Fix:** The tree already records the first entry of each term, and restored masters serve only in a new term. Each process keeps the
  newest txid that it has seen with that entry's hash, and sends both first on every connection. Masters and slaves hold all term starts in
  memory, and refuse a position that is not theirs. A node reports its own position only after that check, so an old client cannot adopt the new one.
- **Rejected:** A field in every frame, which release 0.2.0 cannot decode. Inode numbers that jump after a reboot, which would overflow 32-bit programs.
- **Cost:** 16 bytes of memory per takeover, and a small frame per connection at most every 100 ms. A master that has not applied a takeover
  refuses the clients that have seen it, which then use another master.
- **Open:** A restarted mount daemon and a client of release 0.2.0 have no position. A client's position may be 100 ms older than its last
  response. A cache knows only the terms since its start, so a restarted one may answer an old client's reads. A read node whose newest term
  starts at a txid that the restored masters have not reached takes them for lagging, and keeps serving (`test_abandoned_history_still_served.py`).
- **Test:** `regressions/core/test_restored_masters_mix_histories.py`, and `RpcHistory`. Its case `restarted_daemon` is expected to fail.

# Freed or lost chunks kept an intact majority from serving (3.3)

Found by an independent tester (a model) of quorums, and by those of storage and suspected code.

- **Symptom:** with one master down, a restarted one stayed unverified, and the cluster had no quorum.
- **Cause:** it waited for chunks of its old tree that were deleted or lost since. Only a denial by every master ended that wait, and it could not
  learn of the deletion without a quorum.
- **Fix:** after a denial it sends `InspectChunksRequest`. One master suffices that has applied the birth and no longer lists the chunk, or knows it
  to be lost. The verdict is saved in `chunks/lost.state`. Since it now spreads, an unreadable chunk is denied only after 10 s. `MajorityProof` also
  syncs buffered chunks before it counts them.
- **Cost:** one more request for each denied batch. Masters of 0.2.0 give no such answer.
- **Tests:** `test_freed_chunk_blocks_majority.py`, `test_freed_backlog_blocks_quorum.py`, `test_lost_chunk_blocks_majority.py`, and `BareMajority` in
  the simulator.

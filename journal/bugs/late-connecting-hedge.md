# A hedge that needed a new connection started up to 125 ms late

Found by `FailoverTest` in the simulator, after an unrelated change had altered what its seeds do.

- **Symptom:** with a follower cut off from the sequencer, a call took 330 to 375 ms in about one seed of seven.
- **Cause:** a hedge may open a connection after 250 ms, but the call woke only each time its age had grown by half.
- **Fix:** a call whose hedge is due also wakes at 250 ms.
- **Cost:** none.
- **Test:** `FailoverTest.NoCallFailsOrIsSlow/FollowerCutOffFromTheSequencer`, most reliably with `QUORUMFS_TEST_SEED_COUNT=50`.

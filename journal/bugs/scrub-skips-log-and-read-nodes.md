# `scrub` passed a damaged log, a damaged cache and an empty slave (2.18)

Found by an independent tester (a model) of the operator's tools.

- **Symptom:** the scrub said ok. With damaged log superblocks on a majority, the next restart was an outage.
- **Cause:** it read neither the log nor cached chunks, and a slave compared no digest.
- **Fix:** a master rewrites damaged log superblocks, and makes a damaged batch obsolete by a checkpoint. A cache reads its chunks and drops the
  damaged ones. A slave needs a live upstream to confirm its digest.
- **Cost:** the scrub of a slave fails without a quorum, as that of a master does. It still reports what it checked.
- **Tests:** `test_scrub_skips_log_and_read_nodes.py`, and `LogScrub` in the simulator.

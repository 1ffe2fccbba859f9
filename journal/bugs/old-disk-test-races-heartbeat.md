# The test of an old disk killed its master before the next heartbeat

- **Found by** the project's CI: `test_peers_expose_an_old_disk_after_their_own_restart` failed in about 1 of 50 runs on a loaded machine.
- **Cause.** The test checks that masters remember a peer's disk version across their own restarts. They learn it from heartbeats, every 250 ms when idle.
  In the one failure whose logs were kept, the master ran for under 400 ms. From reading, it had not yet reported a newer version. Its restored disk counted as
  unverified and obtained a new incarnation, so nothing was lost.
- **Fix.** The test waits for several heartbeats before it kills that master. Its assertion is unchanged, and so is the product.
- **Cost.** The test takes 1.5 s longer.

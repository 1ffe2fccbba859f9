# Slow or half-broken links block calls (slow_commits_block_reads, slow_sequencer_link, dropped_bulk_connections)

- **Found by** an independent tester (a model), area `core`.
- **Symptom.** With a round trip of 1.1 s, a strict mount cannot read an unchanged file. If the sequencer's links carry 20 Mbit/s, writes through
  other masters take over 1 s. After a firewall drops idle bulk connections, a large write takes over 8 s or fails.
- **Cause.** Not confirmed. A lease lasts about 1 s, which is less than that round trip. Every entry passes the sequencer's link. An idle connection
  is not known to be dead until it is used.
- **Later: dropped connections are fixed.** Each copy of a write went to another dead connection, and waited there for its whole timeout. Now a transfer that has
  stalled for 1 s pings all bulk connections at once, and those that deliver nothing for 2 s are closed. That is skipped while any transfer moves, since a saturated
  link can silence a live connection. A ping before each use of an idle connection would cost a request each time, and find the dead ones only one by one.
- **Later: a sequencer with a slow link [hands over](../slow-sequencer.md).** The reads behind slow commits are not fixed.
- **Test.** In `regressions/core`: `test_slow_sequencer_link.py`, `test_dropped_bulk_connections.py`, and the expected failure `test_slow_commits_block_reads.py`.

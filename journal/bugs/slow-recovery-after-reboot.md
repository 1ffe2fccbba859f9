# Calls were slow after all masters had rebooted

- **Found by** `FailoverTest.NoCallFailsOrIsSlow/AllMastersRebooted` with other seeds than its own two. Four of 60 exceeded its 300 ms, one by 8 s.
- **Causes and fixes,** each with the failures among seeds 1 to 100 after it:

| Cause | Fix | Failures |
| --- | --- | --- |
| Each channel to a node waited out its own back-off of up to 300 ms. A write that a dead master had received stayed on its bulk connection for 10 s, since nothing was sent that would provoke a reset | A handshake with the node ends every channel's back-off. The end of a silence pings the bulk connections | 6 |
| A call slept for up to 200 ms although a master had responded again | That ends the delay | 7 |
| The masters refused that early attempt, and the next delay was as long. The poll for recalls slept 100 ms | The delay counts from the end of the outage, and a change of health wakes the poll | 20 |
| A recovering master waited up to 1 s for the push of a missing chunk, as long as other pushes kept arriving. Those were retransmissions, which lasted until it had recovered | It fetches at once what it missed while absent | 0 |

The earlier attempts made the last cause frequent. The first guess, that the back-off explained everything, was wrong.

- **Test.** `Rpc.HandshakeOfAnotherChannelEndsTheBackOff`, `Rpc.EndOfASilenceRevealsTheDeadBulkConnectionsOfARebootedNode`, and the failover test
  with `QUORUMFS_TEST_SEED_COUNT=100`.

The other failover tests then exceeded 300 ms in 9 of 504 runs (24 seeds), each time on a lagging client that tried two dead masters without having
a connection to either. The first overdue handshake quadrupled the allowance of the second, to 100 ms. The growth now starts one handshake later,
and the slowest of those runs takes 280 ms.

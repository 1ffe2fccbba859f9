# Election and failure detection

The target is a takeover in 50 ms, with no needless ones and an idle cluster that does almost nothing.

## Probes on demand

Heartbeats fast enough for 50 ms would keep every master busy for ever. Masters instead probe each other four
times a second, and every 10 ms from the moment that any master's work has made no progress for 5 ms. Silence
counts only while a probe is unanswered, and time in which the observer itself did not run is excluded, so a
resumed master suspects nobody.

The timeout is twice the slowest recent reply, at least 40 ms, and at most 90 ms plus two round trips
(later 30 and 50 ms: [commit-path-alternatives.md](commit-path-alternatives.md)). A pause
longer than that causes a takeover on purpose: it costs a few milliseconds, and waiting would cost more.

| Sequencer | Simulator, 300 seeds, longest of three commits: p50, p99, maximum | Real processes, fault to new sequencer |
| --- | --- | --- |
| Stopped | 46.7, 47.5, 47.8 ms | 52 and 53 ms |
| Killed | 2.2, 5.6, 28.1 ms | 27 ms |

The real figures are from one run at 2,000 operations/s on 32 cores with a load average of 47. Its slowest
operation took 81 ms, and there was no other takeover in its 12 s. The idle sequencer's event loop used 0.2% of
a core.

Candidates are ranked by health, log and ID. The first version ranked with each peer's last reported log, which
can be 250 ms old, so several masters took themselves for the best. Treating a peer that has not noticed the
failure as having an equal log cut the p99 after a kill from 27.9 to 5.1 ms.

## Fetch first, then vote

The first plan had the winner adopt the best voter's log, then discard votes from superseded incarnations and
count again under that log's membership. Here a master that would lose fetches the better log before it
campaigns. Any master that reaches a majority can still take over, but the vote is plain Raft, and the usual
takeover fetches nothing.

A vote that was forgotten then needs no incarnation ([identity.md](identity.md) covers a process that outlives its replacement). A master that lost its disk counts again only after a quorum has committed its
new incarnation. A candidate that holds its forgotten vote campaigned with a log that lacks that entry, so
that quorum refuses it, and its campaign ends if its log changes. The model checks a forgotten vote with five
masters and one entry, and with three masters and two. Five masters with two entries did not finish in 13
minutes (61 million states, no error), so that case rests on this argument and the simulator.

A master never votes in the term that it finds at start and never repeats a vote, so only the term is
persisted. Repeating a vote, as Raft allows, would let a candidate with a restored disk win one term twice.

## Not solved

A master that reaches a majority but not the sequencer does not relay through its peers. After 500 ms it
refuses requests, and clients use another master.

# Alternatives on the commit and read paths, on real sockets

[commit-path.md](commit-path.md) chose among these in the simulator, which charges no CPU time. Commit
`af3e008`, reverted by the next one, selects each by environment variable. Five masters, a slave and a
cache on an idle 32-core machine with one disk; each cell has two runs.

## Acknowledgements and the read barrier

| Design | One client: create p50, ms | `studio` at 60,000/s: read p50, ms | Mutation p50, ms | Closed loop, ops/s |
| --- | --- | --- | --- | --- |
| Also acknowledge to a sole proposer (kept) | 0.66, 0.54 | 1.44, 0.80 | 2.69, 1.73 | 114,000, 151,000 |
| To the sequencer only | 0.69, 0.52 | 1.09, 0.83 | 2.11, 1.82 | 128,000, 142,000 |
| To every proposer | 0.57, 0.61 | 1.10, 0.98 | 2.03, 1.95 | 137,000, 157,000 |
| ReadIndex, with acknowledgements to the sequencer only | 0.65, 0.57 | 1.04, 0.85 | 2.40, 1.97 | 131,000, 141,000 |
| At most one barrier round per 400 µs | 0.59, 0.58 | 1.07, 1.12 | 2.05, 2.18 | 122,000, 131,000 |
| One entry in flight instead of two | 0.58, 0.55 | 0.80, 0.98 | 2.08, 2.27 | 141,000, 128,000 |

No difference exceeds that between two runs of one design. A loopback hop between polling threads costs
about 20 µs, so saving one does not show, and the masters' time goes to the tree and not to messages.
The choices therefore rest on other grounds: the direct acknowledgement saves a hop that is real on a
network, and the quorum barrier keeps reads going while the sequencer stalls, which ReadIndex cannot.

## Data in the log or as a separate chunk

`quorumfs bench create --file-size SIZE`, 1 s.

| Size | Path | One client: p50, ms | 64 in flight: creates/s | p99, ms |
| --- | --- | --- | --- | --- |
| 16 KiB | In the log | 0.87, 0.70 | 6,400, 7,500 | 64, 63 |
| | Chunk, then reference | 1.95, 1.92 | 4,100, 3,900 | 33, 43 |
| | Both in parallel (bound) | 1.07, 1.09 | 8,400, 8,000 | 23, 17 |
| 64 KiB | In the log | 1.30, 0.95 | 2,600, 2,400 | 130, 133 |
| | Chunk, then reference | 2.14, 2.37 | 2,700, 2,900 | 50, 52 |
| | Both in parallel (bound) | 1.34, 1.36 | 4,700, 5,200 | 37, 29 |
| 128 KiB | In the log | 1.90, 1.97 | 1,200, 1,400 | 160, 148 |
| | Chunk, then reference | 2.91, 2.78 | 2,000, 1,900 | 122, 119 |
| | Both in parallel (bound) | 1.82, 1.82 | 2,900, 2,900 | 95, 127 |

The log wins on latency at every size, but writes the data twice and loses on throughput from 64 KiB.
The threshold stays at 32 KiB.

The parallel variant is only an upper bound: it proposes the reference at once and never waits for the
chunk, so it is not durable, and its throughput is inflated by copies that are left to backfill. A
correct one would make each master withhold its log acknowledgement until it has the chunk. One slow
transfer would then delay every later transaction, and a reference whose chunk died with its master
would have to be cut from the log. That is too much for at most 1 ms per large write.

## The takeover timeout

The headline at 100,000 ops/s for 18 s, which saturated the three surviving masters. One run each. Two
takeovers are due to the injected faults.

| Timeout: minimum, jitter allowance | Takeovers | Slowest mutation |
| --- | --- | --- |
| 40, 90 ms | 2 | 177 ms |
| 20, 30 ms | 2 | 123 ms |
| 8, 8 ms | 2 | 174 ms |

Even 8 ms caused no spurious takeover, because a majority must agree that the sequencer is silent. It
gained nothing either, since the backlog after the pause then dominates. The defaults became 30 and
50 ms, which leaves room for machines that are less quiet.

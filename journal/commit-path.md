# Commit path and read barrier

A master has one event loop, and each message costs it a TLS record and usually a system call. So the
question was how much latency each extra message buys.

The figures come from the simulator: five masters, 30 to 60 µs per message, 100 to 200 µs per disk write,
Poisson arrivals spread evenly over the masters, 2,000 samples at one follower. It charges no CPU time, so
it shows hops and message counts, and it favours the designs that send more. [commit-path-alternatives.md](commit-path-alternatives.md)
repeats the comparison on real sockets.

## Who gets the acknowledgements

| Design | One request: p50 | 60,000 commands/s: p50, p99 | Messages/s |
| --- | --- | --- | --- |
| The sequencer only | 325 µs | 440, 565 µs | 108,000 |
| Also every master with a command in the entry | 274 µs | 434, 526 µs | 207,000 |
| Also that master, if it is the only one (chosen) | 274 µs | 441, 567 µs | 105,000 |

The second design was built first, expecting it to save a hop at any load. Under load every entry has commands
from every master, so it becomes all-to-all and doubles the messages for 6 µs at the median.

## Pipeline depth

Beyond this many uncommitted entries, commands wait for a commit unless they fill an entry. Measured at
60,000 commands/s with the second design above.

| Depth | Transactions/s | p50 | Messages/s |
| --- | --- | --- | --- |
| 1 | 4,300 | 459 µs | 154,000 |
| 2 (chosen) | 6,900 | 434 µs | 207,000 |
| 3 | 10,000 | 432 µs | 221,000 |
| 4 | 13,100 | 419 µs | 234,000 |
| 128 | 59,000 | 347 µs | 421,000 |

Each transaction also costs an apply on every master and a change set for every read node, so the depth is
low. On a slow network that would add up to half a round trip, so one more entry may start each millisecond.
On a real disk, a depth of 1 [later proved faster](loaded-commits.md).

## Read barrier

At 140,000 reads/s and 60,000 commands/s, with the second design above:

| Design | Read p50, p99 | Messages/s |
| --- | --- | --- |
| Peers report their last accepted entry, as first planned | 283, 436 µs | 412,000 |
| Peers report their last durable entry (chosen) | 126, 251 µs | 412,000 |
| The same, asking all four peers in every round | 109, 242 µs | 646,000 |

The durable position is enough, because an entry that anyone has applied is durable on a quorum. It removes
nearly all the waiting for commits in flight: with no writes at all the p50 is 119 µs. With the chosen
acknowledgement design the read p50 is 155 µs at 310,000 messages/s.

A round asks the two peers that answered last, and the others after 300 µs plus twice the usual duration. A
stalled peer therefore delays one round.

ReadIndex was not built. It could save at most the 36 µs between 155 and 119, it blocks reads while the
sequencer stalls, and it is invalid when a proposer learns of a commit before the sequencer does.

Rounds run back to back under load and are two thirds of all messages. If they show in a profile, a minimum
interval between rounds is the next thing to try.

A reply carries no membership. The reader instead restarts a round if its own membership changed before it had
applied the round's target. That also covers a reader whose uncommitted membership is abandoned for another
with the same epoch, which a comparison of epochs would miss.

# Reading a node that has no quorum

After the loss of three masters, a running slave kept serving, but a restarted one refused every read until
it had seen a live upstream. That rule keeps an old disk invisible, and it made all remaining copies unreadable
after one power cut.

| Option | Fault |
| --- | --- |
| A restarted node serves after a timeout | An ordinary client could see the tree go backward. |
| A tool that opens a stopped node's data directory | It must run on that machine, and needs its own log replay, chunk reader and mount. |
| **A flag on each query, from a client that knows one node** | The node must be able to start. |

A tree holds only committed transactions, so the node needs no new state: it skips its read barrier. The first
query waits while a master replays its log, or it would show the last checkpoint.

The client keeps a single link. With the usual rankings, a refusal would have sent the flagged query to another
master, whose state may be older. It has no session, because opening one is a mutation.

Two limits remain. A master's log records a commit only together with a later entry, so a restarted master may
hold the last acknowledged change without knowing that it was committed, and does not show it. A slave has no
log, and returns to its last checkpoint, which can be one and a half times `checkpoint_interval` old. It
therefore writes a checkpoint as soon as it loses the quorum. That helps when the masters fail first, but not
when all machines lose power in the same instant.

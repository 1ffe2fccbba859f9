# Timeouts that count from the last progress

## Problem

With no fault, `quorumfs sync` failed at 100 Mbit/s, and ten of 1,260 concurrent publishers got `EIO` while their writes queued at the masters. A copy keeps
64 MiB in flight, and the timeout of each piece ran while it waited. Three mechanisms also sent pieces twice, which lengthened the queue:

- A hedge left after 40 to 60 ms, which is less than one piece takes below 200 Mbit/s.
- A ping that waited behind the data, or was dropped by the full link, made its node silent. All of that node's pieces then went to the next.
- With a round trip of 100 ms, a new client found every master silent before its first handshake had ended. Each had a copy waiting, and each sent it on connecting.

## Options

| Option | Verdict |
| --- | --- |
| A longer `timeout` | With 120 s the copies pass, but take 46 to 54 s where the link needs 22 to 26 |
| A window of bytes in flight, fitted to the throughput | Not built. It does nothing for a client's first window, for hedges, or for 1,260 clients with one write each |
| TCP's acknowledgements as the sign of progress | Not built. The kernel of a paused node acknowledges megabytes, and they say nothing of a queue |
| Progress for each call | Not built. It needs a message for each waiting call, and the calls of one connection share their link and their queue anyway |
| **Progress for each connection** | Chosen |

## Design

- The receiver of a frame that has been arriving for 10 ms notes its rate. A client uses that directly, and a server sends it in a `ProgressMessage`.
- A handler that waits for a disk or for peers reports for as long as those complete other requests at their usual intervals. For a store that must hold for a majority.
  The first report leaves after 15 ms, before the earliest hedge, and the interval then grows with the wait.
- Each sign restarts the timeouts, and is valid for a while: on a link for the time of 1 MiB, at most 3 s. Waiting that long costs as much as one needless copy.
  On a LAN it is a few milliseconds, so failover is as quick as before. Until then no copy is sent, and a late ping does not make the node silent.
- Once a node has refused a call, progress keeps its copy alive but no longer restarts the timeout. Otherwise uploads to masters without a quorum would never end.
- A copy leaves only when its connection is open, and not at all if another has left meanwhile. Pings and hedges allow for the round trip that the kernel measured in the handshake.

## Results

In the simulator, a new client sends 48 MiB as 48 MiB and receives them once, at 10 Mbit/s with 100 ms and on three faster links. 300 writes that wait up to 30 s for disks of
10 MiB/s are each sent once. The simulator's `set_access_link` was added for this, since its older rate limit delivers only whole frames.

On real sockets behind `tbf`, on a loaded machine with an unprofiled build, 256 MiB at 100 Mbit/s take 23 to 24 s each way, and 12 fetches that share 1 Gbit/s take 28 s. The links
need 22 and 26 s. The kernel had no `netem`, so the long round trip was only simulated. Bytes on the link, where 1.05 is the headers alone:

| Build | Transfers at 10 to 1,000 Mbit/s | With repeated pieces |
| --- | --- | --- |
| Each connection judged by itself | 46 | 15, at up to 1.38 |
| A connection also gets the validity of the others, which may be starving it | 16 | 1, at 1.40 |
| The validity also grows fourfold with each sample, not twofold | 16 | None |

Adding the round trip to a handshake's allowance made a client that is cut off from three masters miss the limit of `FailoverTest`. 0.3.0 misses it too, in 8 of 40 seeds, because
it quadruples that allowance after the first overdue handshake. It now grows only after the second, and the round trip is a lower bound.

## What remains

- A connection that TCP stalls before it has shown its rate looks like a stopped node, and so does a slow disk before its first completions. Their pieces are sent again.
- A master whose requests exceed 512 MiB refuses further ones, after they have arrived.
- A read that is stuck on one node is not hedged while other reads keep its connection busy. That node's own hedges and timeouts bound the wait.

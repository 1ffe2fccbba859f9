# Small files without the sequencer's link

## Problem

Data of up to 33 KiB travels in the log, so the sequencer sent four copies of every small file in the cluster. Once 1,260 publishers had written their archives, it sent 260 MB/s, the limit of its machine,
and the other masters 30 to 150.

## Options

| Option | Verdict |
| --- | --- |
| Store small chunks on a quorum first, like large ones | A second round and a flush for each file, and a block for each chunk. Not built |
| Followers relay entries | One more hop, and a slow relay delays a quorum. Not built |
| The proposer sends its commands to all masters, and the sequencer only references | Chosen |

It is a compression in the transport. A follower restores the exact `Append` or drops it, and keeps the order of the messages. So the protocol, its model and the log are unchanged.

- A reference is the proposer's run ID and command number, and the sequencer compares the bytes. A hash of the contents would let a client craft a collision and fork a log.
- A follower waits 15 ms for a missing command, half of the shortest failure timeout. The ordinary retransmission then carries everything.
- Sharing adds three messages to each proposal, so a proposer starts only beyond 1 MiB/s.
- Commands on the direct path start at the sequencer. So 24 to 48 MiB/s of data in the log now end that path.

## Result

In the simulator, 32 writers of 16 KiB files made the sequencer send 4.1 copies of each. It now sends 0.87, nearly all from the first MiB of each proposer.

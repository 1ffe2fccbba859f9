# Pipelining a large write

## Problem

`cp` of a large file makes one `write` of 1 MiB after another, and each returns only when a majority holds it. The megabyte crossed the link to
a master, then the links to its four peers, and then five disks, one step after another. That took 38 to 45 ms on seven machines, and 10 to 15 ms on one.

[An earlier estimate](streaming-writes.md#variants) had put the gain of forwarding in pieces at 11%. A prototype without TLS then measured
these routes on six machines with a round trip of 1 to 4 ms:

| Route of 1 MiB | ms: median (range) | Verdict |
| --- | --- | --- |
| One master forwards the whole chunk | 38 (34-48) | The old route |
| It forwards parts of 128 KiB | 30 (27-37) | Chosen |
| The same, with direct acknowledgement | 26 (25-32) | |
| The client sends to three masters | 23 (22-26) | Rejected. It triples the traffic of every client, and the chunk's name and sealing would need an owner |
| A chain of masters | 33 (29-36) | Slower, and one slow master stalls it |
| Two relays over eight connections | 19 (16-25) | One connection needed 6 to 19 ms for 1 MiB, so this may reflect only that network's tunnels |

## Roofline

On the one machine used here, the disk takes 1.1 ms for each copy of 1 MiB, whatever the size of the writes, the kind of flush or preallocation. Five copies
take 5.4 to 5.9 ms and three take 3.5 ms. So a lone writer reaches the disk's limit only if the last two copies are written while it commits and sends its next megabyte.

## Design

- The request carries the first 256 KiB, so it is authorized and admitted before anything is stored. The other parts follow as one-way messages.
  The chunk stays one chunk, with one record and one atomic write.
- The master forwards each part to the fastest majority, and each receiver writes what has arrived. The reference is proposed when a majority has
  flushed and verified the whole chunk, as before.
- The other masters get the chunk when the majority has it, when one of that majority fails, or after four times the usual latency and at most 25 ms.
  On a real network this halves the bytes that compete for the master's uplink.
- Only a client with at most two large writes splits them, and only a master with at most two chunks in progress pipelines one. Beyond that the disks are busy anyway,
  and parts would only add messages. It also keeps slow clients from holding the master's budget for chunks in progress.
- If a part is 100 ms late, the master abandons the transfers to its peers and later sends the whole chunk. Otherwise a slow client would make the peers seem slow.

## Results

Median time of a `write` of 1 MiB through a mount, in ms, on seven machines with a round trip of about 3 ms through tunnels. The builds alternated, and none had direct acknowledgement yet.
The network became slower and erratic during the third round.

| Build | Round 1 | Round 2 | Round 3 |
| --- | --- | --- | --- |
| `c021cf0` | 38.0 | 44.9 | 43.1 |
| Parts of 256 KiB | 29.4 | 32.6 | 39.9 |
| Parts of 128 KiB | 27.8 | 32.2 | 64.5 |

On one machine with five masters, three successive copies of 192 MiB ran at these rates, in MB/s. The first copy pays for memory and disk blocks that the virtual machine has never touched.

| Build | First | Second | Third |
| --- | --- | --- | --- |
| Before | 67 | 81 | 103 |
| Parts of 256 KiB | 80 | 131 | 141 |
| Parts of 128 KiB | 67 | 111 | 142 |

The smaller parts gained nothing certain. The parts and the deferred copies were not measured separately.

That is 75% of five synchronous writers. A trace of one write of 8.1 ms shows the rest:

| Step | ms |
| --- | --- |
| The program's `read`, and the kernel's copy to the daemon | 0.8 |
| Compression attempt, copy and checksums, which the header needs before the first part can leave | 0.6 |
| The first part reaches the master, and then its peers | 1.9 |
| Three writes and flushes | 3.4 |
| The acknowledgements, the commit and the reply | 1.4 |

A slave on the same disk fetches every 50 ms, which delays one write in seven by 6 ms.

## The limit on separate machines

On the machines of [bulk-pacing.md](bulk-pacing.md), a write of 64 KiB takes 11 ms: a round trip to the master, one to its peers, a flush, and a commit.
A plain socket needs 6 to 19 ms for 1 MiB, depending on the pair of machines. The sum, 17 to 30 ms, is what one pipelined write can reach there. These are medians in ms, one for each of five clients:

| Build | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| `c021cf0` | 34, 48, 28, 39, 46 | 35, 42, 27, 48, 39 | 35, 45, 26, 42, 39 |
| `dc6fa61` | 32, 35, 22, 31, 40 | 34, 39, 25, 41, 32 | 34, 35, 23, 42, 34 |

That is 0.82 to 0.91 of the old time, and **misses** the aim of 0.65. Two attempts gained nothing:

- Parts of 64 KiB took 21 to 31 ms, and parts of 256 KiB 20 to 32.
- One client was a third faster than the others, apparently through a better connected master. `e217441`, which `dc6fa61` reverts, therefore let a lone writer
  measure all masters and use the fastest. It took 35, 32, 25, 31 and 31 ms in a build without the profile. The advantage stayed with that client.

Four connections carried 1 MiB over a slow pair in 10 ms instead of 17. Striping the parts is not built, since that may reflect only the tunnels.

## Small writes beside a stream

Before [pacing](bulk-pacing.md), on seven machines at `4025581`, 500 creates of 4 KiB per second took these times, in ms:

| Streaming beside them | Median | p99 |
| --- | --- | --- |
| None | 4.8 | 14.8 |
| 102 MB/s | 7.2 | 21.8 |
| Saturated, at 193 to 197 MB/s | 12.4 to 14.2 | 33.8 to 52.2 |

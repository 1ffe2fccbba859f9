# Pacing bulk connections

## Problem

Beside streaming writes at 80% of the network's limit, the p99 of small mutations was four to five times the quiet one, and twenty times behind a
link of 1 Gbit/s. Bulk data has its own connections, but shares their links.

All figures are from twelve machines with a round trip of about 3 ms: five 8-core masters in three sites, and 4-core clients. The network runs through
tunnels with packets of 60,000 bytes, and carries 70 to 200 MB/s between two machines and about 600 MB/s into one. Two clients each make 250
creates of 4 KiB per second through a mount, for 8 s. Three others stream through the library. A cell with two figures has one for each of the two clients.
The congestion control is CUBIC, which is Debian's default, unless stated.

## Where the queue is

| Experiment | Quiet p99, ms | At 225 MiB/s | Saturated | Saturated rate, MiB/s |
| --- | --- | --- | --- | --- |
| None | 17, 17 | 69, 76 | 122, 100 | 287 |
| BBR | 18, 18 | 49, 41 | 97, 91 | 280 |
| BBR, and the log on tmpfs | 9, 9 | 41, 36 | 78, 75 | 293 |
| BBR, and send buffers of at most 200,000 bytes | | Not reached | 21, 23 | 170 |

Without the disk the delay stayed, and with few bytes in flight it was gone. So the queue is in the network. One burst of 1 MiB raised a link's round trip from 2.5 to 13 ms.

## Options

| Option | Verdict |
| --- | --- |
| Select BBR for bulk sockets | Halves the delay at best, and Debian lets only root select it |
| A lower priority for bulk packets | Not built. It helps only in the queues that honor it, and the queue is rarely on the sender |
| A fixed small send buffer | Costs 40% of the throughput here, and nearly all of it over a long distance |
| `SO_MAX_PACING_RATE` | Not built. A rate has to be estimated, whereas a window slows itself when a queue forms |
| **A send buffer that follows the round trip** | Chosen |

Once per round trip, `SendWindow` reads the kernel's average and minimum round trip, and moves the buffer's size toward that at which the average is twice
the minimum plus 1 ms. It needs no message and no change of format. `SO_SNDBUF` is capped by `net.core.wmem_max`, which allows 416 KiB on Debian 12.
A window above the cap returns the socket to the kernel's automatic tuning, so such a link alternates between the two.

## The minimum

| Smallest window | One write of 1 MiB on each of five clients, ms | p99 at 225 MiB/s | Saturated p99 | Saturated rate |
| --- | --- | --- | --- | --- |
| No pacing, two runs | 22 to 39; 20 to 32 | 87, 94; 98, 81 | 71, 108 | 265 |
| 128 KiB | 39 to 66 | Not reached: 110 MiB/s | | |
| 256 KiB | 31 to 43 | 27, 27 | 29, 24 | 261 |
| 400 KiB | 24 to 32 | 29, 30 | 55, 33 | 279 |

The first guess was that the control law would find the right size. On this network it does not: a full segment takes several times the minimum round
trip even with no queue, so the window of a busy link stays at its minimum. 128 KiB is only two such segments. The minimum is therefore seven segments, or 128 KiB if that is more.

With each master limited to 1 Gbit/s, so that the queue is at its own interface:

| Smallest window | One write, ms | p99 at 90 MiB/s | Saturated p99 | Saturated rate |
| --- | --- | --- | --- | --- |
| No pacing | 49 to 50 | 410, 356 | 340, 348 | 120 |
| 400 KiB | 40 to 44 | 50, 47 | 50, 82 | 114 |
| 128 KiB | 59 to 66 | 26, 29, at 82 MiB/s | 28, 28 | 84 |

## A window that did not grow

With 30 ms between clients and masters, one write of 1 MiB took 89 to 118 ms instead of 57 to 63. The window grew only after a send that the kernel had
cut short. But a socket stops being writable at two thirds of its buffer, so that seldom happened. The window now counts as full when half of it is
in use while more data waits, and a new connection starts at 2 MiB.

After that change it took 51 to 67 ms.

## Against `c021cf0`

Builds with the default options, in turn, three runs each. The network had become slower and erratic by then.

| Build | Quiet p99, ms | p99 with 225 MiB/s offered | Saturated p99 | Saturated rate, MiB/s |
| --- | --- | --- | --- | --- |
| `c021cf0` | 23, 34; 17, 29; 20, 23 | 248, 201; 127, 103; 130, 98 | 231, 211; 147, 166; 215, 160 | 254; 269; 296 |
| `dc6fa61` | 19, 16; 18, 14; 14, 15 | 55, 48; 36, 30; 35, 40 | 45, 45; 28, 31; 36, 41 | 209; 192; 215 |

**Pacing cost a quarter of the saturated rate in these runs**, and two of them carried only 173 of the 225 MiB/s offered. The first guess, from the earlier tables, was a cost of 5%.
A window at its minimum loses rate whenever the network's own round trip rises. Four further runs, one after another:

| Smallest window | p99 with 225 MiB/s offered | Saturated p99 | Saturated rate |
| --- | --- | --- | --- |
| 400 KiB | 50, 56 | 52, 59 | 225 |
| 600 KiB | 35, 37 | 33, 35 | 261 |
| Seven segments, as in `dc6fa61` | 29, 24 | 22, 25 | 281 |
| No pacing | 45, 42 | 84, 59 | 339 |

The first and third rows have nearly the same window, so the network varies by more than the choice of a minimum does. Pacing stays on, because small mutations gain a factor of three to four, and eight behind
a slow interface. The p99 is 2.0 to 3.0 times the quiet one in the alternating runs, which **misses** the aim of 2.

## What remains

- It has not run with packets of 1,500 bytes, where the control law and not the minimum would set the window, nor with the cap of 416 KiB.
- Each connection keeps its minimum, so many busy senders on one link still build a queue.
- Like every sender that yields to delay, it falls to its minimum behind a program that fills the queue. The same happens for up to five minutes
  after a route has become more than twice as long, until the kernel forgets the old minimum.
- Writes to the disk are not paced: see [streaming-writes.md](streaming-writes.md#the-headline-with-full-size-files).

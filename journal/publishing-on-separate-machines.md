# Publishing and fetching on separate machines

`f4a1cbb` and `c021cf0` ran side by side on five 8-core masters, a 4-core cache and a 4-core client, on Linux 7.3. Both mounts preferred a follower.
The round trip was 1.4 to 2.4 ms, but rose to 5 ms for seconds at a time, so each ratio is between adjacent runs.

## One caller

| Job | Now | `c021cf0` | Ratio | Aim |
| --- | --- | --- | --- | --- |
| Median create, ms. A write of 4 KiB, `chmod`, `rename` and `unlink` are within 13% of it | 2.95, 2.57, 2.52 | 4.78, 4.50, 3.86 | 0.62, 0.57, 0.65 | 0.55 |
| The same, alternating every 150 calls | 2.27, 3.99, 2.13 | 3.99, 5.88, 3.36 | 0.57, 0.68, 0.63 | |
| The same with CUBIC instead of BBR | 3.68, 4.98, 3.95 | 5.43, 6.65, 5.31 | 0.68, 0.75, 0.74 | |
| `cp -a` of 1,000 files of 4 KiB, s | 22.0, 13.5, 13.7 | 24.4, 25.5, 15.1 | 0.90, 0.53, 0.90 | 0.65 |
| Median write of 1 MiB, ms | 18.0, 27.6, 20.2 | 20.9, 24.9, 19.8 | 0.86, 1.11, 1.02 | 0.65 |
| The same, alternating every 20 calls | 17.6, 27.6, 13.6 | 21.1, 21.9, 17.8 | 0.83, 1.26, 0.76 | |
| The same with CUBIC | 20.3, 25.6, 22.5 | 22.2, 24.7, 24.8 | 0.91, 1.04, 0.91 | |

**All three aims are missed.**

A small change is at its roofline. Three hops and a flush of 0.65 ms replace five hops and that flush, which gives 0.6 even with a free flush, and 0.65 with it. In the best runs a call
took 2.1 to 2.3 ms, while a plain socket's round trip to the sequencer took 1.4 to 1.6. `cp -a` takes as long as five such calls for each file.

During the large writes, all machines were at least 87% idle. Plain sockets took these medians between the runs with CUBIC:

| Step | ms |
| --- | --- |
| 1 MiB to two machines at once, and their answers | 10.3, 10.3, 8.0 |
| The same for 256 KiB, as an upper bound for the first part's way to the master | 5.3, 9.4, 3.8 |
| A durable write of the last part | 1.1 |
| A commit | 3.7, 5.0, 4.0 |
| Sum | 20.4, 25.8, 16.9 |

Four connections moved 1 MiB in 8.8, 3.9 and 4.7 ms, against 8.2, 5.5 and 5.3 for one, so striping would gain about 1 ms. The aim needs another route, such as
[a client that sends to three masters](pipelined-writes.md).

## 32 threads in one directory

| Mount | Creates per second | `c021cf0` |
| --- | --- | --- |
| Strict | 238, 303, 279 | 164, 171, 315 |
| Strict, with `default_permissions` | 761, 1,997, 2,594, 1,810, 706, 2,216, 1,094 | |
| Writable lagging | 2,363, 3,851, 1,683 | 188, 111, 282 |

The aim is 2,500. The first row has [no safe way](deferred-creates.md) to leave the directory's lock. In the last run of the second row the client was 57% idle, and the daemon's
threads took 18% of it. The cause of its variation was not isolated.

## A writable lagging mount

Median create in ms. Each own change waits for the view to reach it.

| Directory | Now | `c021cf0` |
| --- | --- | --- |
| One that the mount has created | 6.45, 6.09, 9.89 | 4.07, 3.20, 9.66 |
| The same, alternating every 150 calls | 5.41, 8.58, 4.44 | 3.75, 5.48, 3.33 |
| The root | 7.95, 10.48, 5.17 | 12.51, 9.79, 5.38 |

In its own directory the mount is thus 1.3 to 1.6 times slower than `c021cf0`, and takes over twice the time of a strict mount. `cp -a` took 24.8, 25.6 and 26.4 s, against 19.3, 29.7 and 30.9.

## Fetching

`cp -r` of 1,000 new files of 4 KiB. The requests are all queries and mutations that the nodes served meanwhile. The aims of 1.5 s and 100 requests are met.

| Mount, directories | Seconds | Requests | `c021cf0`: seconds | Requests |
| --- | --- | --- | --- | --- |
| Strict, 1 | 0.68, 0.52, 0.41 | 35, 32, 33 | 3.3, 3.0, 3.0 | About 1,050 |
| Strict, 100 | 0.58, 0.60, 0.43 | 41, 47, 39 | 7.2, 7.1, 11.9 | 2,458 to 2,875 |
| Lagging, 1 | 0.41, 0.27, 0.32 | 18, 13, 11 | 17.2, 26.2, 8.8 | 4,054 to 4,404 |
| Lagging, 100 | 0.26, 0.25, 0.25 | 14, 12, 13 | 20.6, 12.3, 11.0 | About 4,700 |

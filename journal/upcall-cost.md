# The cost of an upcall

**Problem.** A program with one thread waits for each upcall, and makes 6 to 24 of them for each file that it copies out of a mount.
Most of that time is not work. With a daemon that does nothing, a round trip took about 70 µs on a virtual machine, and 8 µs with both
ends on one core. The difference is two wake-ups of idle cores.

| Change | Gain by itself |
| --- | --- |
| The event loop polls between requests, which saves the daemon's wake-up | About half of the time, in a prototype |
| A second thread writes the reply from the caller's own core, which saves the caller's | An upcall takes 16 µs instead of 30 |
| `st_blksize` follows the size of a small file, from 128 KiB, instead of 1 MiB | A warm `cp -r` of 1,000 headers takes 0.39 s instead of 1.35 |
| The caller's files in `/proc` stay open, and checks that the mode bits decide read none | Not timed alone. The user namespace had taken 17% of the busiest loop |

## Following a lone caller

The writing thread has `SCHED_IDLE`, so the scheduler regards its core as idle and wakes the caller there. Any other thread can starve it.
That is why the event loop does not move there itself, and takes back a reply that the thread has not picked up in time. Only a caller
that makes most of the requests is followed, and only while the loop polls, so an idle mount runs neither thread.

A missed handover at first lowered the caller's score. A streaming reader then lost its dominance, its large replies went to the reply
threads, and each paid for one more wake-up. Misses now only pause the following.

A reply with a file's size was at first always written by the loop, because its writer records that the kernel has it, and the preempted thread
would record that late. But those are a third of the replies of a walk, and each moved the caller to another core. A late record only delays another
host's write, until the loop moves the thread after at most 4 ms. Following these replies too took a listing of 3,000 files over SMB from 0.75 to
0.38 s on a strict mount, and a repeated `tar c` of 1,000 files from 0.30 to 0.19 s. Spinning without `sched_yield`, or waiting twice as long for a
handover, gained nothing that repeated.

A script's next process needed 192 upcalls to outvote the last one, and most make fewer. A thread now inherits the score after four replies in a row. That took
`xargs -n 20 cksum` over 1,392 files from 0.66 to 0.43 s, and from 0.83 to 0.54 s with `default_permissions` (medians of five alternating runs). Processes that read
three files each gain nothing, and cost the daemon twice the CPU time. Those that read one are not followed.

## A few callers

Four to eight processes dominate nothing, and mostly leave one or two replies for each iteration of the loop. The loop wrote those itself, at 15 µs for each wake-up, and so
limited them to about 85,000 upcalls/s. Waking a reply thread cost as much. Those threads now share one queue, and poll it for 50 µs while the loop polls too.

These are medians of five alternating runs of `xargs -P N -n 20 cksum` over 1,392 cached files on a strict mount, as seconds / the daemon's CPU seconds.

| Processes | 2 | 4 | 8 | 32 |
| --- | --- | --- | --- | --- |
| Sleeping threads | 0.30 / 0.31 | 0.24 / 0.30 | 0.17 / 0.29 | 0.10 / 0.28 |
| Polling threads | 0.29 / 0.42 | 0.16 / 0.60 | 0.11 / 0.48 | 0.10 / 0.37 |

Polling for 150 µs, and handing over each pair of replies, only used more CPU time. The build cache, the deep tree and the headline at 10,000 ops/s stayed within their noise.

## `st_blksize`

`cp` allocates a buffer of that size for each file, and a direct read faults in and pins all of it, however few bytes it returns. With
1 MiB that was two thirds of the job's time, all of it in the caller. An empty file still reports 1 MiB, because each write is a commit.

## What remains

These are three runs each, on Linux 7.3 and a machine that other work used too.

| Job | Result | Cause |
| --- | --- | --- |
| `cp -r` of 800 headers in | 1.77, 1.80, 1.61 s, alternating with 1.78, 1.99, 2.02 s for `c021cf0` | Two commits for each file. Its ten upcalls are a small part of 2 ms |
| Listing 3,000 files over SMB again, lagging | 0.34, 0.34, 0.30 s, and 0.13 to 0.15 s on ext4 | Three requests for xattrs for each file |
| The same, strict | 0.80, 0.80, 0.78 s | Six upcalls for each file, and no query. In a profile the loop wrote nearly all replies itself, so the caller was not followed |
| One reader of large files from a warm cache | 1.41, 1.66, 1.63 GB/s | The write of each reply takes 70% of the loop's time, half to copy and half to pin the caller's pages |

A strict mount cannot let the kernel cache entries, so each component of a path costs a LOOKUP, and a GETATTR with `default_permissions`.
FLUSH cannot be left out, because it is the only notice that a `close` releases the process's `fcntl` locks.

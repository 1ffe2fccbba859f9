# Deleting a tree on the masters

## Problem

`rm -rf` through a mount takes a commit and one or two queries for each file, one after the other. That is about a
thousand files a second, so retiring a build of a million files took a quarter of an hour.

## Options

Only the last one was built. The others were rejected by argument.

| Option | Verdict |
| --- | --- |
| Detach the tree by one rename, and reclaim it in the background | Instant, but it checks no permission below the root. What the caller may not delete would have to reappear later. |
| A replicated job that follow-up entries continue | The job must store the caller, a stack that survives renames, and a bounded list of failures for a client that may be gone. It would keep deleting after Ctrl-C, and needs its own lease recalls and its own cancellation. |
| Many parallel `Unlink` requests | Each file costs a listed entry, a request and a stored result. That is the cost that limits a copy to tens of thousands of files a second. |
| **The client sends bounded steps, and each step works on the masters** | Chosen. |

A `RemoveTree` step visits up to 256 entries of one directory, unlinks the files that the caller may delete, and removes
the directory if it is then empty. So a small leaf directory takes one commit and no query. The client lists only what a
pass has left: subdirectories, into which it descends, and refused files, whose own step returns the cause.

A step is an ordinary mutation made of `remove_link`. Exactly-once execution across a takeover, the lease check, quotas,
totals, hard links, open files and snapshots therefore need no new code, and a killed client leaves no state. The
existing follow-up entries reclaim the inodes and the data.

## Renames

`rm -r` keeps deleting inside a directory that somebody has just moved out of the tree. At this speed that would be a
hundred thousand files a second, so each step proves in its own transaction that the root's name still refers to the same
inode, and that its target lies below it. The cost is a walk of the ancestors for each step. The simulator races removals
with such renames, and the planted bug `removal-leaves-its-tree` omits the check.

A directory that others keep filling is listed three times, and then reported as not empty.

## Pace

The steps in flight are limited to an expected 512 files, which bounds what one transaction adds to the latency of the
other commands in it. The expectation is a moving average, so trees of small directories get more steps in flight. The
client also stays below 166,000 files a second, and below an eighth of that while the masters report congestion. These
constants were chosen by arithmetic and not tuned.

## Measurements

Five masters on one 32-core machine with one disk. Removing 100,000 files of 1,000 bytes in 1,035 directories took 0.66 to
0.73 s in seven runs, or about 145,000 files a second. Meanwhile a mount set the times of other files 250 times a second,
from a pool of threads, with latency counted from the scheduled start. Three runs:

| Period | p50 | p99 |
| --- | --- | --- |
| Idle | 1.9 ms | 2.5 ms |
| During the removal | 3.3 to 5.5 ms | 7.5 to 13.4 ms |
| The next 3 s, which include reclamation | 2.4 to 2.7 ms | 4.8 to 12.8 ms |

Three earlier runs were worse, with a p99 of 12 to 130 ms during the removal and 3 to 372 ms after it. Their probe had one
thread, so a latency above 4 ms accumulated, and 100,000 files had just been fetched to the masters' disk. These two causes were
not separated. A removal beside the headline's load has not been measured.

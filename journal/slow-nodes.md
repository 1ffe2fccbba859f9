# Leaving a node that is slow but answers

## Problem

At [full size](fleet-runs.md), hosts took up to two thirds of a node's cores for minutes. Such a node misses no probe, and hedge timers adapt to it. Its caches answered in 39 to 52 ms instead of 17 to 26.
A machine has ten mounts on different nodes, so a few slow nodes set the p99 of most machines.

## Options

| Option | Verdict |
| --- | --- |
| Count lost hedges for longer | The timer has adapted, so there are few. Not built |
| Each mount sends trial requests to its standby | A mount makes 8 changes/s, so it would need a minute, and the trials would meet slow nodes. Not built |
| Each node reports its own latency | Chosen. A node has hundreds of samples each second |

A master reports the usual time of its commits, or its median round trip to the others, which needs no load, if that is longer. A read node reports its wait for a barrier, which includes its link, its loop and its feed.
That figure is the median of five one-second means, so a takeover moves nobody.

A mount asks with its periodic topology request, and a read node once a second while clients wait for it. It asks the others only if its first node has over 10 ms, so a healthy cluster gets one request.
A node is demoted for 20 s only relative to the median of its kind, so an overload of all moves nothing. A demotion is used, and not a new ranking, so that mounts return to their rack and the load evens out again.

## Result

In the simulator, a node runs for 2 ms of each 27.

| Slow node | Its share after 15 s, before | After |
| --- | --- | --- |
| One of six read nodes | 11% of the queries | Under 2%, and back within 25 s of its recovery |
| One of five masters | 21% of the changes | Under 2% |
| One of two slaves | Keeps its caches | Has none after 8 s |

## What failed

The first version compared each node with the fastest, and never ended a demotion early. At full size, under an overload, the 36 caches then gathered on two slaves and on one, which sent 166 MB/s.
Once that one was demoted too, they followed the masters. Now half of the nodes always keep their callers, and a slow slave precedes every master.

That version also judged a master by its round trip alone. One whose commits took 0.5 to 2 s, while those of the others took under 0.3 s, kept its clients.

## The feed

- A cache no longer gets the stored results of mutations, which no query reads. It also never holds their keys, so that it cannot keep an outdated record.
  Other key spaces that only full copies need were left in, since they are smaller and a later query might read them.
- While 1,260 mounts published, the slaves were up to 1,700 transactions behind, and a query waited 300 to 1,000 ms. Their feed carried the small files, one batch of 1 MiB at a time, beside the backfill of the large ones.
  A batch for which clients wait now carries about 128 KiB of file data, and the slave backfills the rest.
- Not built: dropping the ranges of new files that no query has read. Mounts do read their new directories, and a fill of 16 KiB for each would cost the slaves more than the feed does.

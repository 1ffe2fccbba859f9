# A sequencer that is slow but alive

## Problem

A sequencer that ran for 1 ms in each 20 made every commit 80 times slower, and one behind a link of 20 Mbit/s delayed writes by over 1 s. Neither was silent for long enough to be replaced.
But a takeover under overload only moves the overload, and discards the work in progress.

## Options

| Signal | Verdict |
| --- | --- |
| The commit latency | Rises with a slow majority of disks and with overload too |
| The sequencer's own round trips | A process that is paused most of the time sends a probe and gets the reply within one of its turns |
| The utilization of its loop | A loop that waits for a core is fully utilized, like a busy one |
| **The followers' round trips to it, beside those to each other, and its thread's CPU time** | Chosen |

These were compared by reasoning. The rule that was built has five conditions:

1. The upper quartile of a follower's round trips to the sequencer, over 400 ms, exceeds four times the 95th percentile of those to a quorum of the others by 4 ms. So slowness that most masters share counts for nothing.
2. It has eight samples, or they are over 100 ms. Probes are that frequent only while work stalls, so an idle cluster stays as it is.
3. A majority of the voters, without the sequencer, reports that for 900 ms.
4. The sequencer is not busy: its loop is under 40% utilized or gets under a quarter of a core, and it sends under 25 MB/s of entries.
5. It has not handed over in the last 30 s, a time that doubles with each repetition. On links that are all equally slow, each master would otherwise hand over in its turn for ever.

It then counts as unhealthy for 1 s, which makes it resign and ranks it last in the election.

In the simulator, the paused sequencer is replaced after 1.0 s. In 20,000 random pauses of all masters, the first four conditions held for at most 229 ms.

The first version took the median, and never fired for a paused process. The probe that follows a late reply arrives within the same turn, so every second sample is short.
The second took the quartile of the other masters too, and handed over in `ToleratesShortPausesOfAllProcesses`: probes are frequent while the sequencer stalls, and so miss the pauses of the others.

With real processes and builds without the profile, on a machine with a load average of 40 to 100, it resigned after 1.3 s. 1,800 sessions that saturated five masters on eight shared cores for 20 s caused no takeover.
Each is one run of `scripts/benchmark recovery`. No run had 1,800 mounts.

## What remains

A core that is merely slower, and a link that carries over 25 MB/s, look like load. A follower that is slow is still a candidate, and is replaced again if it wins.

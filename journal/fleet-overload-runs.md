# Overload, slow nodes and publishing on separate machines

## Run 4: what limits the publishers, and one commit?

**Question.** In [run 2](fleet-runs.md), 1,260 publishers needed 29 s. The sequencer sent 209 MB/s, and the masters got nearly one ping for each commit. Which of the two is the limit?
And where do the 5 ms of a lone commit go? One machine has neither a link for each master nor a cost for each packet. The masters need their full size, but 16 read nodes and 90 clients suffice.

## Run 5: windows at full size

**Question.** Do strict mounts with windows meet the targets at 50,000 ops/s, also through the faults, and what limits them next? And for the publishers, what does each of these gain: shared commands, slaves that pass
chunks on to each other, and slaves that yield to the masters' clients? All 225 machines are needed, since the costs of claims and barriers grow with the numbers of read nodes and mounts.

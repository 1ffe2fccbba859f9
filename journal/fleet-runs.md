# The main job at full size: 0.4.0

**Question.** With [1,800 default mounts](fleet-collapse.md), 0.3.0 collapsed. Do barriers at the read nodes and the reports of a write's progress end
that, and what is the next bottleneck? One machine cannot tell: its 32 cores carry neither 1,800 daemons nor 50,000 operations per second through
mounts, and it emulates the masters' limit on packets with a guessed constant.

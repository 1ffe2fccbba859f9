# The main job at full size: 0.4.0

**Question.** With [1,800 default mounts](fleet-collapse.md), 0.3.0 collapsed. Do barriers at the read nodes and the reports of a write's progress end
that, and what is the next bottleneck? One machine cannot tell: its 32 cores carry neither 1,800 daemons nor 50,000 operations per second through
mounts, and it emulates the masters' limit on packets with a guessed constant.

**Question of the third run.** In the second, `studio` at 50,000 ops/s ran on caches with a `cache_size` of 4 GiB, whose metadata outgrew their memory, and the run
ended before the scattered edits. What do these two jobs reach with default settings?

# The time of a transaction

## The problem

Entries carried the sequencer's wall clock. A step of 30 days ran every snapshot schedule and expired the `watch` cursors, and the
step back did so again. A master whose clock was 60 s slow took over, and new files were older than earlier ones, so `make` skipped a rebuild.

## Options

| Option | Why not |
| --- | --- |
| Apply never lets time fall | One step ahead would freeze all file times and schedules for 30 days, and a volume whose stored time is already wrong could never recover |
| Apply limits each step forward | An idle or stopped cluster legitimately jumps by days |
| The median of the reachable clocks | With two of three masters up, the median of two is either one |
| Remember the clocks of absent masters | The samples are relative to the local monotonic clock. A suspended VM resumes with all of them equally behind, which looks like a majority |

Chosen: the answers to probes carry each master's clock. The time is that on which a majority of the voters agrees within 1 s. Without
one, it is the earliest clock that is not behind the log, which picks the right one of two unless the wrong one is slow by less than the time
since the last entry. The sequencer uses its own clock if that agrees, since a sample is late by a message's delay.

A late sample always errs toward the past. So the time falls below the last entry's only after a majority has said so for 5 s, and stands
still until then.

Apply did not change. It already kept time rising unless an entry is more than 10 s behind, and such an entry now means that a majority
of the clocks was corrected. The fix therefore also works before `upgrade finalize`. The timer of the snapshot schedules reads the
same time, or a slow sequencer would propose them late.

## Tests

With the sequencer's own clock planted again, the simulator's check of file times failed in 5 of 80 seeds. Debian's libfaketime made
`quorumfs cluster start` hang, and the cause was not investigated. The system tests preload a replacement of `clock_gettime` instead.

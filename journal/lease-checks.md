# Extending leases without a commit

## Problem

A lease lasts 1 s, and a holder renewed it through the log three times per second. One open file or one working directory was enough, so an idle mount
made 3.1 commits per second, and 1,800 of them 5,600.

## Options

| Option | Verdict |
| --- | --- |
| Let an idle mount's leases lapse behind the fence | No. The daemon does not see cached reads, so a busy reader looks idle. The fence also fails the reads of an `F_SETLEASE` holder, such as Samba. Busy mounts would gain nothing |
| Renew in the sequencer's memory | No. The requests would stay at the masters, all at one of them |
| A longer term | No. A dead holder would delay writers for longer |
| Check the session's record after a read barrier | Chosen. Any node can answer, and a read node shares the barrier with its queries |

## Design

A check that finds no recall extends the term from the time at which it was sent. Any later recall was committed after that time, so the sequencer
counts the term from a session's first unanswered recall. The answer to the last recall raises the renewal number, which voids an `ExpireLeases` that is still in flight.
A holder with a recall, or whose check takes over 150 ms, renews through the log as before.

A check is valid only within 3 s of a committed heartbeat. Otherwise each lease of a dead mount could cost a writer 1 s until the session expired.

## Cost

A dead holder can still delay one change by 1 s if that comes within about 3 s after its death. Before, the delay ended 1 s after the death. A busy mount
now reports its closed files every 3 s, as an idle one does, so their space returns up to 6 s after an unlink.

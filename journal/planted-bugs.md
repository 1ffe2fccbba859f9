# Whether the tests can fail

## Planted bugs

`scripts/check-planted-bugs` replaces one expression in a copy of the source, so `src/` has no hooks.
Seeds run in parallel from 1; the table has the first that failed. Seeds change with the code.

| Bug | Simulator | Real processes |
| --- | --- | --- |
| Acknowledging before fsync | Seed 2: an acknowledged record was replaced | A write succeeds while three disks stall |
| A quorum of two | Seed 8: two exclusive creates succeeded | The minority acknowledges in the Split scenario |
| No read barrier | Seed 1: a stale read | The history is not linearizable |
| A diff that ignores deletions | Seed 4: a membership change never finishes | The returning master never serves |
| No cycle check | Seed 5: a client gets `corruption` | Crossing renames make both directories unreachable |
| A stale disk that votes | Seed 5: a stale listing | An acknowledged file gives `ENOENT` |
| A master that serves without the chunks it acknowledged | Seed 5: chunks are lost | The rolled-back master serves |
| One file's stamp covers all files | Seed 3: chunks are lost | A file is unreadable after each master lost segments in turn |
| The higher of a torn file's stamps counts | Seed 3: a scrub finds no good copy | The same, with torn segments |

A seventh, a write that does not wait for the file's readers, came with [open-file-leases.md](open-file-leases.md).

Five more are in the [owner of the kernel's caches](kernel-cache-owner.md). The simulator caught each within 17 seeds. With real processes, a late
reply was missed under competing batch or idle threads; it takes a real-time thread on the caller's core.

The broken diff shows as lack of progress, because a resync verifies its digest.

Two first attempts with real processes caught nothing:

- A log write without its flush passed `test_power_loss`. The log uses direct I/O and the loop device
  drops nothing that has reached it. Only the simulator catches a missing flush of the log.
- Without the cycle check, the Stall scenario's recorded load passed twice. It takes the dedicated test.

## How often each bug is caught

The stage had stopped passing, for three reasons:

| Fault | Cause | Fix |
| --- | --- | --- |
| A query cache that keeps renamed directories passed over 700 seeds | That cache serves only the inner components of a path, and no workload sent a path through a renamed directory | The namespace workload does |
| A lease on a higher directory was missed | Every simulated volume has a quota, and volumes without one found their leases by other code | Both use one walk |
| A bug could not be planted | A variable had been renamed | The lint stage checks the texts |

A seed that took 30 s also counted as a catch, which a busy machine can cause without any bug. Now only a violation or a failed assertion counts.
That exposed two bugs that were mostly caught as endless loops. Without the cycle check,
apply looped while it added up the totals; it now asserts that the walk ends. A view that keeps changed inodes still loops in most seeds, but about
one in seven reports a stale answer.

`scripts/check-planted-bugs --failures 3` shows the margin. Of the 32 bugs, 25 failed three of at most 18 seeds. These took longer:

| Bug | Seeds for three failures |
| --- | --- |
| `client-counts-any-term` | 97 |
| `reserve-omits-the-tree`, which only every 20th seed can show | 55 |
| `fence-has-no-deadline` | 47 |
| `time-follows-one-clock` | 40 |
| `torn-segment-counts`, `serves-without-acknowledged-chunks`, `view-keeps-changed-inodes` | 29, 27, 22 |

Even at a tenth of the lowest rate, 2,000 seeds miss a bug in one run of 500.

## Untidy faults

The first faults lost a whole disk or nothing, ended within 6 s, and waited for `data_complete` before the next loss. The simulator now
restores any subset of a node's files, resumes superseded masters, slows links, keeps disks full, crashes clients and outlasts sessions. It
destroys the next disk as soon as the last one's master serves. New workloads take locks, and run as users under a quota.

A superseded process that counts is caught in 3 of the first 19 seeds, by stale reads and by a lock that two clients hold. The first two
versions of that fault never forked the cluster. The peers' connections stayed with the suspended machine for the 3 s until they reconnect,
so the replacement had not caught up when the split began. Then the resets that should have moved them back were held up by the partition
itself. A fault proves nothing until its planted bug is caught.

The first planted bug, an incarnation that does not rise, was caught only because it also broke the disk versions. It was replaced by one
that forks.

## Fuzzing

Random bytes rarely decode and never pass a checksum. So each input is an encoded value, most mutations
change one field of it, and the target computes the checksums afterwards.

The first run found two unaligned direct reads: in the recovery of a log below 8 MiB with an odd number
of blocks, and in the scrub of a manifest that had lost its padding. Pages had been trusted once their
checksum matched; their layout is now validated too.

Not covered: pages and manifests that are each valid but contradict one another, and consensus messages
beyond their decoding. Masters trust each other.

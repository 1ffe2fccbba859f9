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

The broken diff shows as lack of progress, because a resync verifies its digest.

Two first attempts with real processes caught nothing:

- A log write without its flush passed `test_power_loss`. The log uses direct I/O and the loop device
  drops nothing that has reached it. Only the simulator catches a missing flush of the log.
- Without the cycle check, the Stall scenario's recorded load passed twice. It takes the dedicated test.

## Fuzzing

Random bytes rarely decode and never pass a checksum. So each input is an encoded value, most mutations
change one field of it, and the target computes the checksums afterwards.

The first run found two unaligned direct reads: in the recovery of a log below 8 MiB with an odd number
of blocks, and in the scrub of a manifest that had lost its padding. Pages had been trusted once their
checksum matched; their layout is now validated too.

Not covered: pages and manifests that are each valid but contradict one another, and consensus messages
beyond their decoding. Masters trust each other.

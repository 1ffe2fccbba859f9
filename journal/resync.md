# Resync from several sources

## Problem

A returning node should read its diff from several peers, but under load no two peers are at the same
txid, and a stage can be verified only against one root digest.

## Options

- **Each source serves its own newest root, and a last pass from one source evens them out.** Needs a
  base txid per key range, and a rule for a snapshot between two sources' txids. Not built.
- **Ask all sources to pin a txid 128 transactions ahead.** Chosen. Under load all reach it within
  milliseconds; when idle they time out after 30 ms at the same newest root. The receiver uses the
  largest group that agrees, so when one source fails the others continue its ranges.

A fixed partition of the keys would cost one request per part for a tiny diff, and put clustered
changes into one part. The transfer starts with one range and splits what a batch leaves over.

The receiver does not spool the log. It runs further passes under the hidden root until one takes at
most 250 ms or they stop shrinking. That needs no disk space and transfers a record that changed many
times once, but converges only if the diff is faster than the rate of distinct changed records.

## Results

Simulator, two sources, 12-byte keys and 100-byte values, all pages cached. CPU time is that of the
sources and the receiver together, without TLS, in three runs on a loaded machine.

| Case | Pages visited | Bytes sent | CPU time |
| --- | --- | --- | --- |
| Nothing missed | 0 | 66 | |
| 40,000 adjacent records of 250,000 changed | 331 | 4,692,242 | 45, 30, 56 ms |
| 40,000 evenly spread records of 250,000 changed | 1,813 | 4,742,238 | 83, 58, 87 ms |
| 3 forked records of 100,000, found by range digests | 9 | 82,945 | |

The changed records are 4,480,000 bytes. These cases have no deletions, which add surviving keys.

## Known costs

- If all sources of a stage fail, that stage starts again; finished snapshot stages are kept.
- A frozen source holds its ranges for the 5 s request timeout.
- One unreadable page costs a copy of the whole tree, because pages differ between nodes.

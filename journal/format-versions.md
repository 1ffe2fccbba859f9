# Versions, and what an older build does with newer data

## Problem

Release 0.1.0 had a version in every format, and still could not be upgraded safely. Reading its code showed four ways
to lose data:

- A master skipped a committed command that it could not decode. During a rolling upgrade a new master would have
  acknowledged a write that the others skipped, and would then have resynced it away as a fork.
- A `Volume` record with one more field failed to decode before its version was read. That counted as damage, and the
  master emptied its tree. A downgrade of all masters would have erased the metadata.
- Any damage at start emptied the tree, without knowing of another copy.
- A record over 2,200 bytes passed apply and failed in the tree, on every master, after its commit.

## New fields

Replicas compare digests of encoded records, and results are stored in the tree. So a field that is merely appended
changes the digest of everything that a newer master applies.

| Option | Why |
| --- | --- |
| Encode by the volume's version | Every encoder, nested ones included, would need the version. Not built |
| Omit all trailing defaults | Changes the bytes of existing records, so the replay of an old log would differ. Not built |
| Omit only appended fields, from a count that the structure declares | Chosen. A structure without the count encodes as before, at no cost |

## When each version rises

The data directory's version rises at the first start and not at `upgrade finalize`, because a node writes its new local
state files before that. The price is that there is no way back to 0.1.0 after one start. That release verifies the
superblock's checksum and then refuses the version before its first write; a test runs its binary and compares every file.

A new volume must start at the newest semantics, while a log of 0.1.0 that was never checkpointed must replay from txid 1
under the old ones. The build cannot tell the two apart, so the first entry says it, with an ordinary
`RaiseSemanticsVersion` command. An entry that raises the version beyond the build fails before any of its commands
runs. Otherwise the commands behind it would run under different rules on different masters.

Raising the version automatically would have been safe for this one step, since 0.1.0 cannot connect at all. It stays a
command, so that the first rolling upgrade uses a path that has been in service.

## A damaged tree

The files are renamed, and removed by the first checkpoint that holds a transaction. If the replacement is damaged before
that, it is the one that is dropped, so repeated damage cannot fill the disk or push out the original. Building the
replacement in the same file was rejected: which pages are free is exactly what a damaged manifest no longer says.

## Showing that version 1 is frozen

Opening a released cluster exercises only the few operations that its log holds. So the golden data also has the log entries of
the release's own `fs` tests, with the checksum of each change set, and a test replays them in half a second. With incompressible
data one run of the model test took 16 MB; with data that repeats every 64 KiB all logs take under 1 MB.

The first recording interleaved the entries of a test's two volumes in one file, and the replay stopped at txid 3.

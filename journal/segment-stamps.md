# Proving what a node holds

## Problem

One file, `backfill.state`, said that every chunk up to a txid was durable. Nothing tied it to the segment
files. After a restore from an `rsync` of a running directory, or after segment files were deleted, the node
reported complete data. Repeated on each master, that lost half of the files while `status` said Healthy.
Verifying 70 TB at each start is no answer: it takes 30 to 65 hours.

## Options

All but the last were rejected by reasoning, and not built.

| Evidence | Why not |
| --- | --- |
| A manifest of all segments and their versions | A second file that can disagree with the rest, and 4 MB to rewrite every 2 s at 260,000 segments |
| Size and modification time, as in git's index | The node's own hole punching changes thousands of them between two saves, so a crash would look like tampering |
| A version in the file's name | Safe for any order of copying, and free at start. But names change every 2 s, which fails copies with "file vanished", and contents replaced under the same name pass |
| An extended attribute | It belongs to the inode and not to the contents, and survives `cp` over the file |
| A stamp at the end only | Needs no new layout. But a copy reads it last, so a torn copy gets the newest stamp and the oldest data |
| **A stamp at both ends, of which the lower counts** | Chosen |

The stamp holds a txid and not a version number. That removed the manifest: the tree already has a record
for each segment with the txid of its last change, so each file is compared with replicated truth, and any
mixture of files is judged correctly one file at a time. A file from another master of the same volume is
simply true. A sealed, whole segment gets a final stamp, so that frees never rewrite it.

The cost at start is one open and two 4 KiB reads for each segment. The write path gained two block writes
for each new 256 MiB file, in place of its `ftruncate`, and no flush. Stamps follow in the background, with one
`fdatasync` for each changed segment every 2 s. Neither cost has been timed on an idle machine.

A stamp could launder a file that was replaced under a running node. So the node reads both stamps through the
file's name before it writes new ones, and it never creates a file that it believes to exist.

## Files of the first release

They have a chunk at offset 0, where the first stamp belongs. Copying them into the new layout would write 70 TB
on each node, and needs free space. Moving the first block is an update in place of what may be the only copy.
They keep their layout and get the second stamp only, once they have been read. What remains is a torn copy of
such a file, taken while a repair or the last open packed segment was writing to it ([fixed later](bugs/torn-legacy-segment.md)).

Every master has only such files right after the upgrade, so waiting for the proof would stop the cluster for
a day. The old watermark therefore still lets a master serve, but makes it no copy in `status`, no witness for a
peer, and no reason to finish a membership change.

## When a master may vote

An intact log says nothing about chunks. The first idea was to extend the runtime counter to the data directory, to
tell "lost" from "never received". A sum over the files' versions is fooled by deleted files that a restore brings
back. A hash needs the stamps written one at a time, on the write path. A table of acknowledgements in the runtime
directory works, but is a second inventory.

The rule that was built needs no evidence of a loss. A master votes as `unverified` until it holds the chunks of its
own log's entries, or a majority of its peers prove by their stamps that they do. After a reboot the bound is its new
incarnation. The state is not persisted and needs no quorum to end, so three restarted processes of five still form a
cluster. It also covers an empty data directory beside a real log, which used to make that log stale for good.

- The price: a master that restarts with a backlog, beside only a bare majority, is `unverified` until it has fetched it.
- The gap: a chunk that the master acknowledged, whose entry had not reached its log when the process ended, and which
  a rollback then removed within the same boot. The master fetches it like any other, and is not complete until then.

A chunk is lost when every other master has denied having it twice. A master that has not applied the chunk's transaction
gives no answer, because the bytes may be in its log. Lost chunks block nobody, but keep their segment's stamp low.

## Completeness

`data_complete` allowed every chunk 3 s to arrive, so a node that returned from an absence was complete while it replayed
its backlog. No allowance at all makes slaves and the slowest masters flap under load. The allowance now applies only to
chunks born while the node was live and running.

`status` takes the number of complete masters for the number of copies of the least replicated chunk. That is a lower bound:
it is too cautious when each master lacks something else, and it needs no scan.

## A copy that was acknowledged but not yet referenced

Seed 901996 at `16e8d3c` lost a chunk with three masters, one of them down. A master had acknowledged the chunk, and came back with an older data directory and its current log. It held every chunk
of that log, and so reported `serving`. The write then committed after an election, still counting the lost copy, because the master's new incarnation was not committed yet. The
simulator took `serving` as leave to wipe the other copy, 4 ms after that election. A master whose incarnation is being renewed now does not serve. It still votes, so the others keep their quorum.

A master that loses only segment files in a process crash shows no sign of an unreferenced chunk, and renews nothing. Such a write has one copy fewer until that master has fetched it again, which begins when it applies the write.

## Failed syncs and unreadable sectors

After a failed `fdatasync`, Linux keeps the pages, marks them clean and reports the error once. The next process then read
the chunk back, synced successfully, and counted it. Every verification now opens the file by name with `O_DIRECT`.

Repairing a packed chunk in an unreadable block failed too, since the kernel reads a block before it changes a part of it.
The node writes the whole block as zeros and forgets the file's stamp, which makes it fetch the neighbors as well.
It does so only [while the device reads other blocks](bugs/read-errors-zero-shared-block.md).

## Other files that were trusted because they existed

| File | Finding |
| --- | --- |
| `initialized` | Its absence made a master stale, and its presence proved nothing. The rule above replaced it |
| `tree/pages` | A torn copy opens, and its digests match, because they are in the parents of the reused pages. A master that is stale, or whose tree starts before its log, now reads all pages first. That costs the size of the tree, but only after a known restore. A slave, and a restore that nothing exposes, still depend on reads and scrubs |
| `chunks/reclaim.state` | A wrong one only delays the release of space until the next scrub |
| A cache's files | Every read is verified against its reference |

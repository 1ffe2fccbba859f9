# `sync`

`sync` is the copier of `cp` with a policy. The choices below were made by counting requests and by asking what each does
on bad input. Only the figures at the end were timed.

## One commit for a small file

A copy created a file with mode 0600 and then set its owner, mode and times: two commits, three for a replacement and four
for a clone. `InstallFile` runs the existing `Unlink`, `Create`, `CloneRange` and `SetAttributes` inside one command, so it
has their checks, and a failure rolls all of them back. It is also safer, since the name never shows a file with a wrong
mode or time. Files above 1 MiB, sparse ones and those with xattrs are [staged](copy-replacement.md) as before.

## Comparing contents without a transfer

| Option for `--base` and `--checksum` | Verdict |
| --- | --- |
| Download the old file | As much traffic as the upload that it should save. |
| Store a hash in an xattr | Missing for a build written through a mount, wrong after a write, and visible in every copy. |
| Have the masters hash the file | Reads all data on the busiest machines. |
| **Encode the local bytes as the chunk was encoded, and compare the checksum in the extent** | Chosen. One query and no data. |

The extents give the bounds, so it works whatever the size of the writes was. Inline data comes with the answer, and only an
extent that is a part of a chunk is read. Another version of LZ4 can make equal data look different, which costs a copy.
Files are matched by their relative path, so a renamed file is copied.

## Deleting

Deleting while walking frees space early, but a source that fails later has by then cost the only copy of a moved file. So
deletions come last, and not after any failure. Each directory is listed again at that time. A local source that is being
removed, or was unmounted, looks empty and gives no error, so its inode and modification time must also be those of the walk.

## Publishing by one rename

| Staging name | Fault |
| --- | --- |
| Derived from the destination | Two runs write into one tree, and publish a mixture. |
| The same, under a lock | A paused run loses its lock, resumes, and writes by inode number into the published tree. |
| Random | Cannot resume, and nobody can tell a dead run's tree from a live one's. |
| **Random, and a new run renames the earlier trees and uses them as bases** | Chosen. |

No two runs share a directory that can be published, and a run whose tree was renamed fails at its own rename. The price is
that the later of two concurrent runs always wins, and that resuming clones each finished file.

The first version published only what it had copied, so `sync --atomic out quorumfs:/builds`, with the build's number forgotten, would have deleted every build
without `--delete`. Now a second pass [links](bugs/atomic-changes-kept-files.md) the entries that a sync in place would have left. Staging a clone of the old tree and syncing into it is simpler, but a local disk has no
clones, and correcting the mode of a hard link would change the old tree early.

## Skipping subtrees

A txid stored with the local copy says nothing about local changes, and an xattr or a file there would make the copy differ.
So the cache stores a fact about the cluster: this directory had entries with this digest at this txid. A repeated fetch
lists the local directory, as it must anyway. If the digest is equal, and the totals show no change below an ancestor since
that txid, it needs no listing from the cluster. Only a [restore of all masters](bugs/fetch-cache-keeps-abandoned-history.md) can make such a fact wrong, so the cache is a lossy table of fixed
size without locks or cleaning.

**Wrong guess.** The first version asked for the totals only after the digests had matched. One locally deleted directory
then left all its siblings unproven: 210 queries for 200 directories, where the test now allows 70.

## Memory

Sources are listed in pages, and no page is read while 4 MiB of files are queued. A destination directory of up to 16,384
entries is indexed in memory, and a larger one is asked name by name. Only the tables of hard links and of directories, and the
[record of a replaced tree](bugs/atomic-late-writes.md), grow with the tree.

## Measurements

Five masters and the client on one 32-core machine with one ext4 disk, default options, and random data in directories of
100 files. Each row is one to three runs, and the old copier was not timed.

| Job | Files a second | Target |
| --- | --- | --- |
| In, 100,000 files of 1,000 bytes | 20,000 to 22,000 | 50,000 |
| In, 50,000 files of 4 KiB | 14,000 | |
| The same with `--base`, all equal: no data sent | 14,000 | |
| `clone` of the 100,000 | 64,000 | |
| Out, the 100,000 | 55,000 to 64,000 | 100,000 |
| Out, the 50,000 | 26,000 | |
| In again, unchanged | 480,000 to 540,000 | 100,000 |
| Out again, unchanged | 1,100,000 | 100,000 |

The client's peak memory was 38 MiB for 3,000 files and 44 MiB for 100,000.

## Batching the local calls

Both targets for new files were missed. The masters were suspected, but the sequencer's loop was half idle. Inward, a third of the client's loop went to waking a worker thread for each file.
Outward, a third of all samples were workers spinning on the lock of one directory. One worker now runs up to 32 consecutive calls on a directory.

`scripts/benchmark sync` on an idle 32-core machine, alternately, in seconds for 100,000 files of 1,000 bytes:

| Job | Before | Now | Target |
| --- | --- | --- | --- |
| In | 4.27, 3.78, 4.10 | 2.08, 2.04, 1.98 | 2.0 |
| Out | 1.22, 1.18, 1.51 | 0.76, 0.79, 0.74 | 1.0 |
| In with `--base`, a tenth changed | 4.72, 4.93, 6.51 | 3.17, 3.14, 3.04 | |
| `rm --recursive` | 0.64, 0.66, 0.65 | 0.66, 0.66, 0.65 | 1.0 |

Inward is 2 to 4% short in two runs of three. The client's loop is still the limit, and its profile is flat: no function has 4%, and a dozen nested coroutines have 1 to 2% each. Twice as many files in flight gained nothing.

In one run, a million files of 100 bytes took 13.7 s in and 6.4 s out, 1.2 and 0.34 s unchanged, and 6.1 s to remove.
With `--base`, 381 MiB in files of 40,000 bytes sent 38 MiB and added 40. Files of 1,000 bytes also send a tenth, but **take their whole space again**, because their data is in the tree.

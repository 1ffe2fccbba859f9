# Matching repeated data

## Problem

Successive builds mostly repeat each other, but their archives shift. With 36 KB changed in an archive of 244 MB, five masters stored all of it, and every cache and client fetched it again.

## Why not content hashes

A default mount must make each `write` durable before it sees the next, so it cannot cut a file at content-defined boundaries. A simulation on a tar file of 708 MB of game assets, with 1.2% changed, stored:

| Method | Whole file | Writes of 1 MiB | Writes of 128 KiB |
| --- | --- | --- | --- |
| Fixed blocks | 93% | 93% | 93% |
| Hashes of content-defined chunks of 64 KiB | 1.8% | 21% | 77% |
| **Fingerprints that only name candidates, and a comparison of the bytes** | | 1.2% | 1.4% |

Hashes would also add over 100 GB of records with random keys, which a resync cannot skip. Machine code gains little either way: 60% instead of 64% for a stripped binary after a change of 7 lines.

## Options

They were compared by reasoning; only the chosen ones were built.

| Question | Option | Verdict |
| --- | --- | --- |
| Who computes the fingerprints? | The client, with a rolling hash | 0.6 ms for each MiB, a new field on every write, and nothing for old mounts |
| | **The master, with a hash of two pairs of bytes** | It has no dependency between offsets, so SSE2 computes eight at once. It replaces the validation pass |
| How does a write in parts decide whether to wait? | Store it, and discard that on a match | Each matched file would first cost a MiB on five disks |
| | **By its first 192 KiB, or because its file has matched** | New data keeps its pipeline |
| What does the index name? | A chunk | It would survive clones, but says nothing about who may read the bytes, and compaction renames it |
| | **A file and an offset** | The file's permissions and extents are read at each use |
| How dense is it? | Dense enough to recover after each change | A GB for each TB |
| | **Sparse, in four levels, with a search near the last match** | The search scans only 256 KiB around a gap, and one hit starts it |
| How do the other masters learn it? | Messages | A master that was down would lack those builds |
| | **The anchors travel in the command** | About 150 bytes for each MiB |
| How is it saved? | A hash table on disk | A random write for each entry |
| | **An append-only file for each generation** | No checksum is needed for hints |
| What proves a majority? | Each master's proven txid | No round trip, but blind to damaged and deleted files. Uploading a build again would then not replace its bad copies |
| | **A majority reads and verifies the chunk** | Three reads instead of five writes and flushes. A sequential writer's proofs run 2 MiB ahead, and last 2 s |
| Is a file a source for itself? | No | A program that repeats one buffer, to test a disk or to reserve space, would get neither |

A match shows in the time of a write and in its extents, to the byte. So the source must be a file that the writer can find and read, and the fingerprints of a confined credential have their own salt.

A reader fetches whole blocks of 64 KiB. Each write therefore gives up the matches in its least used blocks, until at most a fifth of what a reader fetches for it is waste.

## Results

`scripts/benchmark next_build` on five masters, with an unprofiled build. The archives hold every fifth file of `supertuxkart-data`, or every third in the last row, and end at 148 to 424 MB.
Each of 40 generations replaces or inserts members, whose bytes are real assets with their byte values permuted. Only two generations are kept. Sizes are in percent of the archive.
The target for each generation is twice its new bytes plus 2%, and for a cold read 125%.

| Archive, changed members, writes | New: mean | Stored: mean | Fetched with a disk cache: mean | The worst generation's fetch, of its target | Cold read of the last |
| --- | --- | --- | --- | --- | --- |
| zip, 1%, 1 MiB | 0.97 | 1.05 | 1.21 | 0.50 | 103.6 |
| tar, 5%, 1 MiB | 4.41 | 4.38 | 5.07 | 0.53 | 103.1 |
| tar, 1%, 128 KiB | 0.98 | 1.41 before compression | 1.49 | 0.49 | 100.6 |
| zip, 5%, 128 KiB | 4.47 | 4.71, less any concurrent compaction | 5.82 | 0.58 | 100.8 |

In shorter runs with 3%, `cp` stored 4.11 for 4.10 new, `sync` 4.45 for 4.30, and writes of 10 KiB with `--writeback` 1.68 for 1.67.

The rates are in MB/s, through a default mount on an otherwise idle machine with 32 cores and one disk. The builds alternated three times, and neither was profiled.

| Next build, 3% changed | `b312074` | Now | Ratio of the medians |
| --- | --- | --- | --- |
| tar in writes of 1 MiB | 132, 133, 117, 116, 124, 132 | 156, 169, 173, 172, 151, 171 | 1.33 |
| zip in writes of 128 KiB | 47, 48, 42, 50, 46, 46 | 76, 80, 86, 79, 85, 77 | 1.71 |

That **misses** the aim of 2. The writer still sends every byte, and waits for a commit after each write and after each tail. The steps of a matched write were not timed separately, and it was not measured on separate machines.

| New data with `dd`, 18 files of 128 MiB | `match_index_size = 0`: median (range) | Default |
| --- | --- | --- |
| Writes of 1 MiB | 129.5 (80 to 164) | 133.5 (78 to 157) |
| Writes of 128 KiB | 37 (27 to 45) | 35.5 (28 to 41); 11% slower in the worst of three runs |

On a loaded machine, the scan for anchors took 0.31 ms for each MiB when the compiler vectorized it, and 0.17 ms with vector types.

## What remains

- A clone has no anchors, and neither has a file that `sync` has assembled from its base. Once the original is deleted, the next plain copy is stored whole.
- The limit on waste applies only to matched writes, and not to clones.
- A file that only a snapshot holds is no source, so copying a build over its predecessor stores all of it.

## The tails of unaligned writes

The first run of 40 generations in writes of 1 MiB missed its target: with 0.13% new, generation 37 stored 3.05%, and the excess grew with each generation. The limit on waste was
the suspect, but a model of it alone added 0.15% after 60 generations. The cause was the benchmark's buffer, which like any from `malloc` was not aligned to a page. The kernel sends
such a write as two, and the second, of a few bytes, was never matched. Each generation thus cut every MiB again, until the limit rewrote the pieces.

| Option | Verdict |
| --- | --- |
| Join two matches across the hole, if the chunk has the same bytes there | It would confirm guesses about bytes that no readable file has |
| **Match a small write that continues a match** | Apply then joins the extents. The client sends it to the master of the large write instead of the sequencer, which costs one hop |

## What the simulator showed

- A reference to a freed chunk lost no data at first, even with the check removed: nodes keep freed bytes for longer than a ticket lasts. The run now checks the reference itself.
- The masters' memory hid lost copies from the final scrub, so the run restarts them first, and counts the copies on the disks after each write.
- Three tests and one benchmark had used one buffer for many files, and so measured matching instead of storing.

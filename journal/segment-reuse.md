# Segment files that follow the stored bytes

## Problem

All writers of a master share its open segment. With builds and 1% of lasting files, every file of 256 MiB survived with 2.5 MiB. 70 TB would then be 28 million files, and a node read two
blocks of each before it served.

## Options

All but the last were rejected by reasoning, and not built.

| Option | Verdict |
| --- | --- |
| One open segment for each session | A build that shares chunks with its successor still leaves survivors, and 1,800 sessions would each need their own syncs |
| Merge sparse files locally | Fewer files, but the memory, the segment records and the start still follow the segments |
| Move the survivors to new IDs | Needs an index from each chunk to its extents, or forwarding records that every reader, pin and backup must follow |
| Segments of 64 GiB | Deletions would punch holes in the file that takes the writes, and backfill would list two million chunks at once |
| Fill the holes of a sparse segment | Reuses chunk IDs, and races with the punching of a node that lags |
| **Reopen a sparse segment for the next 256 MiB of its file** | Chosen. No data moves, no ID repeats, and a segment's live bytes stay below 384 MiB |

- `ReopenSegment` gives one master a generation. That master asks one segment ahead, so no write waits for a commit. A write that finds no spare segment begins a new one.
- An empty segment is never reopened, because a node may be removing its file. Its record becomes a key in another range, which a start does not scan.
- A segment that can be reopened gets no final stamp. Its record has the txid of its last birth instead, so frees still rewrite no stamp, and a stamp means what it always did.
- The second stamp follows the last generation, so a torn copy still shows. The blocks of the earlier stamps are never punched, which costs 4 KiB for each generation.
- Reuse begins at 16 sparse segments. Below that, a new file that can be removed whole is better.

## The start

A node lists its directory once instead of four times, and waits at most 1 s for the stamps. Any use of a file loads its stamp first. Otherwise a file that was replaced after
a write would be compared with its own stamp. A master that has not read them all serves once a majority of its peers has proved its data.

## Results

`scripts/benchmark recovery` on tmpfs, one run each of builds without the profile, on a machine with a load average of 40 to 100.

| Case | Result |
| --- | --- |
| 13.4 GB, or 50 segments, in eight builds that are deleted in turn | 25 files |
| One of five masters starts with 256,000 empty segment files | It serves after 2.2 s, in 131 MiB |

## What remains

- Segments of embedded chunks are not reused. Apply names them, and their compacted files have a fixed layout.
- Segments from before semantics version 4 may have final stamps, and are not reused either.
- If a majority of the masters starts together, they serve only after reading their stamps.
- The files are never merged, so their number follows the peak of the stored bytes.
- After a restore of all masters from older copies, a generation can be assigned again. A file from the abandoned history then has a stamp that claims too much, as those of embedded chunks always had.

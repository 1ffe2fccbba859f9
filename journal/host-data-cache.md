# A host fetches unchanged data once

## Problem

A second `cat` of 192 MiB moved the whole file again, and four readers 50 ms apart moved it four times. 4.7 MiB of an archive's members moved 850 MiB.
Streams on one descriptor got no read-ahead, and any `open` dropped the pages of every mapping.

## Where the data stays

| Option | Result |
| --- | --- |
| The kernel's page cache for `read` | Rejected, as [before](program-pages.md): such a read can mix versions |
| A larger default of `memory_limit` | Rejected. Machines are sized by the documented bound |
| File data borrows the shares of names and writes while they are unused | Chosen. The cache has up to 13/16 of the limit instead of 3/8, and the bound is the same |

Lending all that was unused took the peak of `test_mount_memory.py` from 235 to 306 MiB, too close to its bound of 320. So names and writes count twice.
A starting write evicts at once, and a timer follows the growth of the names. A file that still does not fit is dropped behind its reader, but now only
if no other stream is approaching that offset. The entries of a chunk are disjoint, so a read that overlaps cached blocks fetches only the gaps.

Retained chunks used to keep the 40 [huge-page buffers](cache-streaming.md), so all later ones arrived in fresh memory and took their page faults on the
event loop. Now a worker thread copies a chunk that has been read to the heap when a fetch needs its buffer. Copying each at once made a second read of 32 MiB
1.5 times as slow, since a reply from ordinary pages costs more. Its 1 MiB and the reference count were one allocation, which got the
size class of 1.25 MiB, so they are now two.

## `st_blksize`

Python refills a buffer of that size after each seek, so only 64 KiB brings an archive's members below 12 times their size. But `cat` and `cp` then read
128 KiB at a time instead of 1 MiB. That is a real trade-off. Where a read may cost a query, or a write a commit, the size stays as it was, so an
archive's member still costs about 1 MiB there.

The first version reported 64 KiB for every file of a read-only mount, and made two jobs slower. A repeated `cat` of cached data took 2.1 times as long.
A `cp -r` of small files took 1.5 times as long, and `strace` showed an `munmap` for each file. So only a file of at least 1 MiB whose data is not cached gets the
small size, and closing it after large reads makes the kernel ask again.

Read-ahead began at the second adjacent read, which the kernel makes by itself when it splits a read into an unaligned buffer. A stream that begins
within a file now needs two reads and 256 KiB.

## Files of small writes

Each write of 4 KiB is a chunk, and reading took a request and a disk read for each. Merging the chunks at the masters would rewrite the data, and make
every cache fetch it again. Instead the fetches that start together share a request, and the node reads adjacent chunks at once. The node omits what it
cannot get within 100 ms, and the client fetches that singly, so all handling of faults stays in one place. A cache node still reads and fills chunk by chunk.

## Listings

Fetching the rest of each listing later would let small listings lose their view, which they cannot today. The offsets are hashes, so the first page
gives the directory's size to about 3%. Only a directory that is certainly too large to be read at once is now answered with its first page.

## Snapshot mounts

They sent a query for each LOOKUP, OPEN and READ, and fetched nothing ahead. `CachedTree` and `FileReader` now take a `TreeView`, so a second pair serves the
snapshot with the code of a lagging client. Its view stops answering one second after a node last confirmed the snapshot.

Answering the first OPEN with `ENOSYS` would end all upcalls of a second pass, which took a prototype's `cp -r` from 0.075 s to ext4's 0.057. It was not
built: nothing could then refuse the `open` of a cached file, neither for a squashed root nor after the snapshot's deletion.

## Polling

A reader that paused 0.5 ms between calls kept two threads polling. A shorter limit for all polling would also end it during commits. So the loop polls
as before while a caller waits, and between calls only while their mean gap is below 200 µs.

In builds that polled however busy the machine was, that reader cost 0.04 cores instead of 0.87 to 0.93. `rm -rf` of 1,123 entries took 2.95, 3.58 and 2.36 s,
alternating with 4.02, 3.42 and 2.29 s without the rule.

## Figures

Medians in seconds of seven or nine alternating runs, and three for the last two rows. The builds were unprofiled, the machine was overloaded, and so the
daemons did not poll. Both used nodes of 0.3.0 on the same four cores. The changes were not timed separately, except as stated above.

| Job, on a lagging mount unless stated | 0.3.0 | Now |
| --- | --- | --- |
| `cat` of 192 MiB; again | 0.200; 0.144 | 0.237; 0.091 |
| `cat` of 512 MiB; again | 0.526; 0.476 | 0.540; 0.493 |
| The same, strict | 0.520; 0.433 | 0.570; 0.499 |
| The same, lagging with a limit of 2 GiB | 0.583; 0.200 | 0.569; 0.251 |
| `tar c` of 1,123 entries; again | 0.188; 0.108 | 0.169; 0.122 |
| The same on a snapshot mount. ext4 took 0.029 in one run | 0.558; 0.134 | 0.169; 0.057 |
| `cp -r` of them in, strict | 4.07 | 4.38 |
| `rm -rf` of them, strict | 2.28 | 1.88 |

With a limit of 1.5 GiB, a second read of 1 GiB received under 200 KiB, on a strict and on a lagging mount.
A strict `read` outside a leased directory still takes a query, so a stream there is limited to 1 MiB for each read barrier.

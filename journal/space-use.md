# Space and memory under overwriting

## Problem

A chunk stays whole until its last extent goes, and freed chunks in an open segment wait for its seal.
Either could let disk use grow without bound under a steady set of files.

## The soak

`scripts/benchmark soak`, one run on a loaded machine: 50 changes per second for 30 minutes through two
mounts, 90% of them overwrites of 512 bytes to 256 KiB at any offset. A snapshot is taken each minute
and two are kept. Every file compared equal when it was deleted. Sizes are in MiB, of the largest
master, whose disk includes a log of 32 MiB.

| Time | Files | Live | Only in snapshots | Disk | Resident memory |
| --- | --- | --- | --- | --- | --- |
| Start | 0 | 0 | 0 | 32 | 25 |
| Minutes 4 to 10 | 62 to 70 | 83 to 94 | 136 to 155 | 304 to 540 | 393 to 420 |
| Minutes 11 to 20 | 64 to 70 | 80 to 91 | 131 to 152 | 321 to 476 | 402 to 419 |
| Minutes 21 to 30 | 62 to 70 | 79 to 94 | 130 to 153 | 320 to 506 | 411 to 434 |
| 15 s after deleting all | 0 | 0 | 0 | 126 | 424 |
| 30 s after | 0 | 0 | 0 | 35 | 424 |

Disk use varies with the open segments of the two writing masters. The slave's memory levelled off at
about 100 MiB, the cache's at 67 MiB and a mount's at 210 MiB. No process returned memory within 90 s
of the deletion.

## The worst case

Random overwrites cost about 1.3 times the file size. But one surviving byte keeps a whole chunk:

| Pattern | File size | Live bytes | Factor |
| --- | --- | --- | --- |
| Write 1 MiB, truncate to 4 KiB | 4,096 | 1,048,980 | 256 |
| 32 writes of 1 MiB, each 4 KiB further, then truncate | 131,072 | 33,559,424 | 256 |
| The same, each 1 byte further | 32 | 33,559,424 | 1,048,732 |

These bytes count against the capacity, so they cause `ENOSPC` and not a full disk. Writing the file
anew frees them; a clone does not. Rewriting mostly dead chunks in the background is not built: the
chunk table counts references and not referenced bytes, and has no path from a chunk to its extents.

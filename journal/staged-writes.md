# Large writes in flight that commit in order

## Problem

`--writeback` buffered no write over 128 KiB, and had one buffer of a file in flight. So `cp` waited for each megabyte to cross two links, a disk and a commit, and streamed
37 MB/s over a link of 160. A sequential writer's bytes appear to other hosts in order, and a crash of the mount leaves a prefix of them. That has to stay.

## Options

| Option | Verdict |
| --- | --- |
| Eight independent mutations | Rejected. They commit in any order, so readers see holes, and appends cannot overlap at all |
| A mutation names its predecessor, and its master waits for that | Not built. The waiting requests would be hedged and time out whenever the first fails over |
| The client receives the chunk's reference, and any master accepts it | Rejected. A client could forge a reference to a chunk that it may not read, or that no majority holds |
| **A ticket that only its master accepts** | Chosen |

## Design

`StageChunkRequest` stores a chunk on a majority, and returns a ticket. A buffer that is not the first of its file is staged, waits for its predecessor, and then commits with a small mutation.
The order is thus the client's alone, and apply is unchanged. The client keeps the data, and sends it instead of the ticket after any failure and to masters of 0.3.0.

The commits are serial, so one of 5 ms limits a stream to 200 MB/s. A ticket lasts 5 s, and every flush waits for the whole queue. So the queue starts at two buffers, and grows to
eight only while a buffer takes less than 0.5 s.

## Results

In the simulator, with a client's link of 160 MB/s and round trips of 2.3 ms, 48 MiB stream at 146 MB/s and are sent once. The masters' links are not limited there, and CPU time is free.
It has not been measured on separate machines.

## Changes beside it

Neither was measured by itself.

- The blocks of one chunk are compressed on up to four threads while few writes are in progress.
- The master that takes a chunk validates it, so its own write no longer verifies the same checksums. Its peers still do.

## Not built

- Slaves that feed each other. In one attempt each polled the slave with the next lower ID for new chunks, but in the simulator the masters still sent every chunk to all four.
  Presumably a slave's sources hold only masters, so it has to learn of the other slaves first.
- Larger FUSE requests, and 257 pages for an unaligned buffer. Both need `fs.fuse.max_pages_limit` above its default, which could not be tested.
- `F_GETLK` no longer flushes, but still asks a node. Nothing tells a mount that no other host holds a lock.

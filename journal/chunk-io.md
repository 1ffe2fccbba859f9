# Direct or buffered I/O for chunks

## Problem

Each master writes 1.5 GB/s at peak and acknowledges only durable chunks. The bytes arrive at
arbitrary alignment inside network frames, so direct I/O costs a copy and forgoes the kernel's cache.

## Measurement

A throwaway program, not `ChunkStore`: threads `pwrite` consecutive chunks of 256 MiB files and share
`fdatasync` calls, as the store does. ext4 on a virtio disk, 32 cores, load average about 2 from
other work. Three alternating runs; each cell is MB/s, then CPU seconds per GB.

| Load | Buffered | Direct, appending | Direct, file sized first |
| --- | --- | --- | --- |
| 5 files, 8 writers each, 1 MiB | 1390, 1270, 1663; 5.0 to 9.0 | 1382, 1109, 1050; 0.5 | 978, 1151, 1118; 0.4 |
| 1 file, 16 writers, 1 MiB | 985, 1213, 1247; 1.4 to 1.8 | 779, 859, 775; 0.5 to 0.6 | 1019, 913, 1069; 0.4 to 0.5 |
| 1 file, 16 writers, 64 KiB | 148, 131, 157; 3.3 to 3.7 | 254, 283, 189; 3.0 to 4.5 | 398, 411, 314; 2.6 to 3.4 |

The guess that direct I/O would also win on bandwidth was wrong for 1 MiB chunks: by the medians,
buffered was 19% to 24% faster. It took 3 to 20 times the CPU, and was 2.7 times slower at 64 KiB.
Sizing the file first gained 31% and 57% with one file, and nothing with five.

## Decision

- Large chunks: direct I/O into a sparse file that is sized when it is opened. New chunks later lost
  their aligning copy ([streaming-writes.md](streaming-writes.md)).
  A scrub then reads the disk and not a cache, and
  a streaming write does not evict other data. The memory cache keeps recently written chunks.
- Embedded chunks: buffered. They are contiguous, so direct I/O would need read-modify-write to
  repair one, and they need to be durable only at a checkpoint.
- Cache nodes: buffered, since the kernel's cache is their second level of memory.

Open: the bandwidth lost at 1 MiB has not been explained, or measured through io_uring.

## The disk cache does not mirror segments

Keeping cached chunks at their own offsets needs no index, but the space in use would be unknown
after a crash, and eviction would punch a hole per chunk. The cache appends to its own segments and
evicts the oldest whole. This was decided by reasoning; the mirror was not built.

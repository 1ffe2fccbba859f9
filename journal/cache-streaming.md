# Streaming from a warm cache

One reader got 832 MiB/s through a mount, against a target of 2 GB/s. No thread dominated the profile, and most
cores were idle. Each read was a chain of wake-ups: the mount, a query to the cache although the data had
already arrived, a reply thread and the reader.

`bench stream-read` of 256 MiB files on 16 cores of a busy machine, in MiB/s. Each row adds to the one above. The
two lines of the second row are nearly the same code, and show the noise.

| Change | One reader, 1 MiB reads | 128 KiB reads | Library, 8 readers, last of four runs |
| --- | --- | --- | --- |
| None | 569 to 705 | 305, 333 | 2,623 |
| A lagging client reuses the extents of its read-ahead for 20 ms, unless it has seen a newer txid | 749 to 1,020; 831 to 964 | 555, 589; 696, 705 | 2,940; 2,926 |
| Chunks of a file larger than the client's cache are dropped once read, so their memory is reused | 1,029 to 1,306 | 727, 835 | 3,411 |

The only reader of a mount also gets its reply from the event loop and not from a reply thread. That was not
measured by itself. With all three, `scripts/benchmark cache_read` at `ad95f88` and a load average of 80 gave 1,082 to
1,658 MB/s for one reader, 1,407 to 2,601 for eight, and 2,562 to 4,174 through the library (four runs each). A third
invocation, and all three of `4a32a48`, exceeded a limit of 40 s and have no result.

Neither target, 2 GB/s and 5 GB/s, has been shown. In the library's profile the kernel's socket and page fault
work on the I/O threads is 29% of the busy time, the cipher 21% and copies 7%.

## Huge pages for whole chunks

The kernel sends a reader's requests one at a time, so nothing overlaps the write of a reply. For 1 MiB that took about 170 µs to copy and 130 µs to pin pages, of 520 µs in
all. The first guess was that those are the caller's pages. They are the daemon's, which the kernel pins one by one.

[Huge pages for the whole heap](busy-mount.md) exceed a mount's memory limit. `HugePagePool` instead holds only the 40 buffers that a read-ahead window needs, and returns
all but 8 MiB when they are free. These are MB/s of one reader with 1 MiB reads, in four alternating runs of two sets, without profile-guided optimization.

| Memory | `bench stream-read`, which verifies | `dd` |
| --- | --- | --- |
| Ordinary pages | 1,913, 1,875, 1,924, 1,908 | 2,611, 2,330, 2,369, 2,264 |
| jemalloc's `thp:always` | 2,016, 2,454, 2,568, 2,527 | 2,954, 3,636, 3,219, 3,342 |
| Ordinary pages, second set | 1,711, 1,704, 1,861, 2,082 | 2,197, 2,078, 2,393, 2,858 |
| The pool, second set | 1,520, 2,135, 2,171, 2,630 | 2,637, 3,287, 3,103, 2,957 |

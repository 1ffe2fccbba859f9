# A disk cache on clients

## Problem

A build that shares its data with the previous one is stored once, but each client fetched all of it again. At the peak the links of the caches
limit every fetch.

## Options

They were compared by reasoning; only the chosen ones were built.

| Question | Option | Verdict |
| --- | --- | --- |
| What is an entry? | A whole chunk, as on a cache node | A read of 4 KiB would fetch 1 MiB, and a patched file uses many chunks only in part |
| | Decoded blocks | They lose the checksum that leads back to the file's extent |
| | **The fetched slice: the chunk's header and some blocks** | Each read is verified as if it came from a node. Another volume's chunk with the same ID is a miss, so the cache needs no identity |
| Where is it stored? | A file for each entry | Millions of files, and a scan at each start |
| | **In the cache node's `DiskCache`** | Its segments, indexes and eviction are reused. The ID of an entry also encodes its blocks |
| What if a write fails? | Abort, as a node does | The mount's programs would see a restart because of a cache |
| | An error path through the segment files | It would add cases to the code that holds the only copies of data |
| | **A `Disk` that hides the failure** | The entry then fails its verification, and is fetched again |

## Results

One mount reads 50 files of 10 MiB from three masters over loopback. The figures are of three runs with an unprofiled build, on four cores of a
loaded machine. The cache's files were in the kernel's page cache.

| Read | Fetched | Time |
| --- | --- | --- |
| Without the cache | 500 MiB | 0.93 to 0.98 s |
| With an empty cache | 500 MiB | 1.19 to 1.28 s |
| The next build, with one new file, in a new mount | 10 MiB | 0.44 to 0.57 s |

The first read is about 30% slower where the link costs nothing, since it copies each slice twice on the event loop and writes it. So the cache is an option.

In the simulator, each of 40 generations of a file of 16 MiB is a clone with 2% overwritten. A client with the cache receives 1.40 times the new
bytes. A cold read of the last generation receives 1.25 times the file, because reads take whole blocks of 64 KiB. Only [matching](matching.md) bounds that ratio, for the files that it writes.

## What remains

- A node attaches a small file's data to its metadata, so that data is always transferred.

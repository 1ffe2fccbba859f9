# Prefetching the pages of log entries

**Problem.** Apply loaded the misses of one entry together, but entries waited for each other. With small
entries and cold pages the writer therefore ran at a disk queue depth of one, and strict reads waited behind it.

## Options

- **Run each command twice**, first speculatively, as apply does within an entry. That finds every page, but
  doubles the CPU time of commands and needs the caches that belong to the running transaction. Not built.
- **Resolve only the command's paths.** Chosen. That reads the parent, the entry and the inode, or the leaf
  of the next inode number of the directory. The extents and xattrs of a small file are in the inode's leaf.
- **Enable it after apply has missed.** Once prefetching works, apply stops missing and the signal is gone.
  So the prefetcher uses its own misses: it inspects one command in 32, and each miss pays for 256 further
  inspections. A tree in memory pays for one path resolution per 32 commands.

The log announces an entry when it is appended, so the reads overlap its flush and its commit. During a replay
it runs up to 128 entries ahead. The prefetcher holds the pages until their entry is applied, because a small
cache would otherwise evict them first, and takes no new entry while 256 commands hold pages.

## Gain

A master with an empty page cache replays 4,000 changes, one in each directory of 400,000 files. Seconds from
its start until it serves, in alternating runs on a busy machine. The builds differ only in the prefetcher.

| Changes | Without | With | Pages read |
| --- | --- | --- | --- |
| `chmod` from one thread, so one per entry | 3.88, 3.09, 3.87 | 1.17, 1.38, 1.04 | 4,387 in both |
| Mixed, from eight concurrent generators | 1.35, 1.19, 1.60 | 1.53, 1.04, 1.40 | 4,137 and 4,410 |

**Wrong guesses.** I expected a gain in the second row too, but concurrent changes share an entry, whose misses
already overlapped. And [scale.md](scale.md) blamed the missing prefetch for the throughput of `studio` on a large
tree. Its mutations touch only new files; the misses are those of its reads. See [btree-page-io.md](btree-page-io.md).

Not prefetched: chunk records, the extents of large files, leases, locks, and the work of follow-up commands.

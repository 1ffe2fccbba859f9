# A tree larger than its page cache

**Problem.** 16 million files gave 51% to 59% of the throughput of 250,000. With a 16 MiB cache, populating
made 4,800 files/s. [scale-runs.md](scale-runs.md) has the current figures. Those below are single runs of
five masters on a machine with a load average of about 70 and a shared disk, so they are counts where possible.

## Reads

`studio` on a million files with a 32 MiB cache, a tenth of the tree, read 0.88 pages per operation, or 1.4 per
read of an asset. A cold file costs more than its own leaf: each directory of its path that the path cache lacks
costs the leaf of its entry and that of its inode. A model of the dataset's layout and popularity compared the options:

| Page reads per read of an asset, in the steady state | 25 million files, 1 GiB | 1 million files, 32 MiB |
| --- | --- | --- |
| CLOCK, 16 KiB pages, 65,536 direct-mapped bindings | 0.91 | 0.92 |
| S3-FIFO instead. The rows below each change one thing from this | 0.77 | 0.81 |
| 8 KiB pages | 0.74 | 0.84 |
| 4 KiB pages | 0.79 | 0.81 |
| A quarter of the memory for single records of evicted leaves | 0.55 | 0.59 |
| A million direct-mapped bindings | 0.53 | 0.58 |
| Bindings almost without conflicts | 0.34 | 0.57 |

S3-FIFO and the last row were built. A binding that loses its slot moves to a list of that slot, whose txid still
guards it, so the coherence rule is unchanged. The lists grow on demand, to an eighth of `page_cache_size` at 64
bytes each; a larger table would cost its memory and its page faults on every node. The record cache needs no
invalidation if its key includes the page's number and generation, but gains less.

| Real cluster, 1 million files, 32 MiB | Page reads per operation |
| --- | --- |
| CLOCK, then S3-FIFO, 4 s after a restart | 0.88, 0.85 |
| 8 and 4 KiB pages, 8 s after a restart | 0.81, 0.88 |
| Without and with the victim lists, 14 s after a restart | 0.78, 0.59 |

**Wrong guess: smaller pages.** They move a half or a quarter of the bytes, yet gave 29,400 and 28,200 ops/s against
27,800. The number of reads is the same, and that disk delivered about 23,000 a second of each size. 16 KiB stays.

## Threads

Each read woke an io_uring worker, and each run of written pages a pool thread. The event loop copied, checksummed
and validated every page. Now one thread reads and one writes, each with a ring of its own and inline submission,
and they do the work on the bytes. The loop wakes each at most once per iteration. A frame is immutable during its
write; a change in that time copies it. The simulated disk asserts that by producing each block twice.

For reads this gained nothing measurable: the loop took 129 µs per operation of its master before and 125 µs after,
with the disk as the limit. For writes, see the next table.

## Writes

Populating 150,000 files with a 16 MiB cache, on one master. Each row includes those above it.

| Change | Pages written | Pages read | CPU seconds: loop, process |
| --- | --- | --- | --- |
| Before | 63,200 | 26,400 | 7.9, 13.1 |
| [Prefetching](apply-prefetch.md) | 58,900 | 30,100 | 8.7, 13.8 |
| The two threads, S3-FIFO, and renumbering a clean leaf instead of copying it | 44,700 | 16,400 | 5.0, 7.9 |
| Write-back from 3/4 of the cache instead of 1/2; paced checkpoints | 35,200 | 18,800 | 5.3, 7.9 |
| The same with 4 KiB pages | 48,400 | 9,600 | 4.1, 6.6 |
| The same with 16 KiB pages and a 32 MiB cache | 8,200 | 700 | 3.0, 4.1 |

The changes within a row were not separated. The thrashing that remains is not the policy's: the load fills 2,048
directories of about 10 kB at once, in turn, which is more than 16 MiB. A million such files are a tree of
300 MB, so a tenth of it is 32 MiB. A load that changes many cold leaves is the case for 4 KiB pages.

**Pacing.** A checkpoint wrote 1 MiB batches back to back, and the log's writes queued behind them. It now spreads
its pages over 256 batches of 128 KiB to 2 MiB, one every 2 ms. Write-back that frees cache space is not paced.
The busy machine could not show the effect on p99, so this change has no figure of its own.

**Growing the file.** `ext4_dio_write_checks` in Linux makes a write that extends the file synchronous, under the
exclusive inode lock. Above 64 MiB the page file therefore grows by `ftruncate`, 64 MiB at a time.

## On a quiet machine

32 cores, one run each. `a797fe2` also has changes in other layers, so the gain is not only that of this entry.

| `headline 40000 --page-cache-size 32MiB --duration 18`, ms | Reads: p50, p99, maximum | Mutations |
| --- | --- | --- |
| `4a32a48` | 3.3, 1,008, 1,199 | 4.6, 377, 412 |
| `a797fe2` | 1.1, 7.0, 81 | 1.9, 8.6, 72 |

The curve of tree sizes in [scale-runs.md](scale-runs.md) is from `a797fe2` too. 25 million files reach 62% of the throughput of
250,000, with 0.36 page reads per operation: 39,500 a second on the one disk of the five masters. That is 0.58 per
read of an asset, against the model's 0.34. The probable cause is that the model starts with every binding cached,
while a run of 24 s visits most directories for the first time. Not tried: caching the binding of a new directory,
and smaller pages on this disk.

## The limit at 25 million files

Successive closed-loop runs of 10 or 12 s on one populated cluster, at `e09f130`. Other jobs ran beside the first four.

| Earlier load | ops/s | Page reads per operation | Page reads/s of all masters |
| --- | --- | --- | --- |
| None | 59,500 | 0.49 | 29,300 |
| 12 s | 74,900 | 0.39 | 29,200 |
| 36 s | 79,900 | 0.33 | 26,600 |
| 48 s | 89,200 | 0.32 | 28,600 |
| About 2 minutes | 102,800 | 0.29 | 29,700 |
| The same, with 2,048 operations in flight instead of 512 | 103,000 | 0.29 | 29,600 |

250,000 files gave 171,700 ops/s, and 146,300 with 2,048 in flight. So a warm cluster reaches 60% of the better figure.
The rate of page reads is the same in every row while the throughput nearly doubles: the disk that five masters share
is the limit. Warming the bindings removes 40% of the reads, but the result is 0.46 per read of an asset, not the
model's 0.34. The profile of the event loop has no hot spot: of 25 µs more per operation, queries take 6 and waking the
reading thread 1, and the rest is spread over apply, system calls and polling. Nothing was changed for throughput. The
next steps would be the record cache above, or sending the reads of a directory to one master, which would add up
the five caches.

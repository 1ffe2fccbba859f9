# Pipelines for backup, scrub and cache warm

Each of these finished one batch before it began the next, so the network, the disk and the cores took turns.

| Job | Change |
| --- | --- |
| `backup send` | Four smaller batches overlap. Only their planning and their writing take turns, and the writing has left the event loop. A file without xattrs needs no query for them, and an inline one no second read |
| Incremental `backup send` | One listing of a base directory names all its subdirectories. Before, each of them cost a listing: 42 s for 16,000 |
| `backup receive` | Two batches overlap while a third is read. Only a batch's first file and its clones wait for the previous batch. A new file is created together with its first write, unless the attempt is resumed |
| `scrub` | Two pages of chunks overlap, under the [pacer](backfill-rate.md). A cache reads 1 MiB at a time instead of one chunk, and verifies it on a worker. [Depth costs nothing](bugs/deep-scrub-stall.md) |
| `cache warm` | A listing no longer waits for the files of its previous page, or for 15 other directories |

`scripts/benchmark recovery --scenarios maintenance-small --sizes 300` has 39,000 files of 8 kB, on one master and one cache. These are seconds, of two alternating runs of builds without the profile, on a machine with a load average of 40 to 100.

| Job | Before | After |
| --- | --- | --- |
| `backup send` | 5.5, 6.6 | 4.8, 4.7 |
| `backup receive` | 7.5, 6.7 | 3.0, 4.9 |
| `scrub` | 9.4, 31.9 | 1.0, 0.9 |
| `cache warm` | 3.4, 5.6 | 2.1, 3.4 |

Another client's p99 was 8 to 15 ms without these jobs, and 7 to 29 ms beside them. So the aim of 10 ms is **not shown**.

`backup send` still lists the changes three times, and reads the extents of a file twice. `send`, `receive` and `warm` are ordinary clients, which only the nodes' fair queues limit.

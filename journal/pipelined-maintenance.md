# Pipelines for backup, scrub and cache warm

Each of these finished one batch before it began the next, so the network, the disk and the cores took turns.

| Job | Change |
| --- | --- |
| `backup send` | Four smaller batches overlap. Only their planning and their writing take turns, and the writing has left the event loop. A file without xattrs needs no query for them, and an inline one no second read |
| Incremental `backup send` | One listing of a base directory names all its subdirectories. Before, each of them cost a listing: 42 s for 16,000 |
| `backup receive` | Two batches overlap while a third is read. Only a batch's first file and its clones wait for the previous batch. A new file is created together with its first write, unless the attempt is resumed |
| `scrub` | Two pages of chunks overlap, under the [pacer](backfill-rate.md). A cache reads 1 MiB at a time instead of one chunk, and verifies it on a worker. [Depth costs nothing](bugs/deep-scrub-stall.md) |
| `cache warm` | A listing no longer waits for the files of its previous page, or for 15 other directories |

`backup send` still lists the changes three times, and reads the extents of a file twice. `send`, `receive` and `warm` are ordinary clients, which only the nodes' fair queues limit.

# Open files on a lagging mount

[The lagging view](lagging-view.md) has replaced this design.

**Problem.** The kernel answers `sendfile` and `splice` from its pages, and ends `copy_file_range` and
asynchronous reads at its cached size, with no upcall. So a process could see a marker file, and then miss an
earlier append to a file that it had open, which breaks P4. Only a poll of one file per second limited that.
The first nine cases in `test_mount_lagging_files.py` all failed.

## Detecting the changes

A lagging reader must delay no writer, need no quorum, and add no round trip to a fetch. Only the last option
was built.

| Option | Result |
| --- | --- |
| Lease the open files, as a strict mount does | It needs a quorum, and delays writers |
| A separate query whenever the txid has advanced | A busy cluster advances between most queries, so it doubles the round trips. It remains as the fallback |
| Each response lists all inodes that changed since the last one | The size follows the cluster's write rate, for each of 1,800 clients |
| The node keeps each client's open files | That state would have to follow hedged queries and failovers |
| Each query carries the open inodes, and the node compares their records' txids | Chosen. Any node can answer, and none reads a record unless its txid has advanced |

Each file has its own checked txid. The fallback covers whatever a query has not: an own mutation, a file that
was opened during the query, and more than 1,024 open files. On a busy mount, [summaries](change-summaries.md) now
avoid most of these queries.

## Holding the reply

A reply waits until all open files are checked up to the observed txid and the changed ones are updated. If
that times out, the call fails with `EIO`. Only a waiting reply or the poll starts an update. Otherwise the
update's own query would find the next change of a busy file, forever.

| Request | Waits for | Reason |
| --- | --- | --- |
| A probe, the WRITE of a mapped page | Nothing | Updates wait for it |
| A close, a buffered write | Nothing | It shows no transaction |
| SETATTR, CREATE, a truncating OPEN, `fallocate`, a clone | All files but those of such waiting requests | The kernel takes the size from its reply, or accepts none meanwhile |
| A READ of pages | The same, also without the files of such READs, for up to 1 s | A drop waits for its page locks |

A waiting `mkdir` may hold the root's lock, which a probe needs until the kernel caches its directory. So the
poll looks that directory up every second.

**A failure.** A random mix of calls on four files got `EIO` after 10 s. The first guess, that `fallocate` waited
for its own file, was wrong. A short READ of pages waits for a refresh of the size, and a probe that changes the
size waits for that READ. The next probe was meant to report the size, but on a file that keeps changing it
blocked too. Now its reply is discarded. With three truncating mounts, the slowest `stat` and `sendfile` fell
from 16,412 ms to 82 ms, in one run each.

## Cost

`scripts/benchmark open_files`: mean microseconds to open, read and close a 4 KiB file through a cache, while
another mount commits continuously. Alternating runs on a shared 32-core machine; "before" is `e09f130`.

| Other open files | Before | After |
| --- | --- | --- |
| 0 | 259, 367, 359 | 234, 495, 377 |
| 1 | 301, 385, 399 | 277, 379, 421 |
| 500 | 273, 289, 348 | 349, 393, 427 |
| 2,000 | 274, 351, 467 | 441, 458, 443 |

In a profile with 500 files, a check took about 20 µs on the cache and 6 µs on the mount. A hashed table of
change txids could save the record reads, and was not built. Beyond 1,024 files each advance of the txid costs a
round trip.

An update waits up to 100 ms for an own resize of its file. So the mix above, in which five processes on two
mounts keep resizing the same open files, ran at only 9 to 16 calls per second and process on the lagging mount.

# Transferring only the changed parts of a file

## Problem

`sync` shared whole files only. With 36 KB changed in an archive of 244 MB it sent all of it, and after a clean rebuild it fetched every file, since all times differed.

## Options

| Option | Result |
| --- | --- |
| The algorithm of rsync | Its sender searches at every byte offset. For a fetch that is the node, with state for each client and file. Not built |
| Matching on the master alone | It saves space, but the client still uploads each byte |
| Compare the stored checksums of chunks | Kept for whole files, since no node reads data. It finds nothing that has shifted |
| Both sides split by content, and the client joins the lists | Chosen. One stateless request serves both directions, and windows are hashed in parallel |

- A cut depends only on the bytes before it, and not on earlier cuts. So windows of 4 MiB are independent, and their edges cost no piece.
- The digest is a salted SHA-256, since equal digests decide the contents of a file. A fetch hashes the old file again as it copies: stores through a mapping need not change its times.
- A fetch asks for exact ranges. Slices of chunks would add 64 KiB on average for each change.
- The node first hashes eight windows of a large file, and the rest only if one has a common piece.

## Measurements

`scripts/benchmark sync_link`: 100 Mbit/s, a round trip of 40 ms, five masters, and the assets of SuperTuxKart. Seconds of three runs, of an unprofiled build at a load average of 30 to 180.
The link is a proxy, so neither program pays for TCP's slow start. rsync has no TLS and does not flush.

| Next build | New MB | Publish | rsync | Fetch | rsync | MB on the link, fetch; rsync |
| --- | --- | --- | --- | --- | --- | --- |
| tar of 240 MB, 1% of the members replaced | 7.5 | 1.7, 1.7, 2.2 | 1.3, 1.4, 1.7 | 1.7, 1.8, 1.9 | 1.3, 1.4, 2.4 | 9.0; 8.3 |
| The same, 5% | 8.9 | 1.9, 2.0, 2.4 | 1.5, 1.6, 2.1 | 2.0, 2.0, 3.1 | 1.4, 1.5, 2.2 | 10.2; 10.5 |
| tar of 660 MB, 1% | 10.9 | 2.5, 2.6, 2.9 | 2.0, 2.1, 3.5 | 2.8, 2.9, 3.1 | 1.9, 2.1, 2.2 | 13.4; 12.6 |
| 700 MB of loose files with new times, two changed | 0 | 2.2, 2.3, 2.4 | 10, 16, 17 | 1.5, 1.6, 1.7 | 10, 11, 13 | 2.1; 8.3 |

The whole archive of 240 MB would need 19 s of the link. **For one archive, rsync is still 1.2 to 1.4 times as fast.** A trace of the first row shows why:

| Phase | ms |
| --- | --- |
| TLS, the session, the pin and the listing: eight round trips | 330 to 380 |
| The bulk connection and its version: three round trips | 140 |
| Hashing, in two steps because of the sample | 340 to 380 |
| The new bytes | 640 to 680 |
| The flush or the metadata, the link, and closing the session | 190 to 250 |

rsync overlaps its hashing with the transfer. Doing that, and opening the bulk connection at the start, should save about 0.4 s. Neither was tried.

Pieces of 4 KiB instead of 8 moved 0.4 MB more in the first row, and the same in the second.

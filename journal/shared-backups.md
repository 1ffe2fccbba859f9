# Backups that keep the sharing

## Problem

A stream held each file's bytes. Ten nightlies that share 20 MiB gave a stream of 201 MiB, which verified and then did not fit a cluster
of the same size. An incremental stream repeated a whole build that had no new byte.

## Options

They were compared by reasoning; only the chosen ones were built.

| Question | Option | Verdict |
| --- | --- | --- |
| Which bytes are equal? | Hash the data | Reads every clone, and needs a cryptographic hash |
| | **Compare chunk references** | Exact, and reads no data of a clone |
| What does the sender remember? | Every chunk | Over 10 GB for 250 million files |
| | **The chunks with more than one reference** | One query for each batch. About 70 bytes for each shared chunk, and the name of its file |
| Which file of the base has a chunk? | An index from chunks to files | A record for each extent of each write, and old volumes lack it |
| | The receiver keeps the sender's chunk IDs | State that grows with the volume, and that old streams did not leave |
| | **Scan the base, only for chunks that it has** | A stream with only new data scans nothing. The scan goes from the newest inodes to the oldest, and ends with the last chunk |
| How does a record name its source? | By the sender's inode | The receiver needs a map of all sources, also after a resume |
| | **By its directory and name, or its base path** | The receiver keeps no state |
| When may a clone run? | End the batch at each dependency | Serial if files and their clones alternate |
| | **After all writes of its batch** | Only written bytes become sources, so two passes suffice |

## Results

| Case | Before | Now |
| --- | --- | --- |
| Ten nightlies that share 20 MiB | 201 MiB; `ENOSPC` in a cluster of 100 MiB | 20 MiB; restores |
| Four builds that share 72 MiB | 288 MiB | Under 73 MiB |
| Its incremental: two more clones, and 1 MiB of new data | Not measured | Under 1.1 MiB |

## What remains

- A clone of the oldest file makes the scan read the whole base, at 4,096 records for each query.
- A compacted chunk has a new ID. A file that uses it and changes is sent with those bytes again.

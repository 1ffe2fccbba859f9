# Shared data was counted once for each file

Several places added up the logical sizes of files, although clones share their chunks.

| Symptom | Fix | Rejected |
| --- | --- | --- |
| Compaction summed a chunk's extents, so eight files that shared 4 MiB kept 64 MiB | The chunk record has the overlap of its extents. Each change recomputes it from the index of partial extents. A chunk with more than 256 extents is never sparse, which bounds that scan | Counters for each 64 KiB block miss small survivors. A list of boundaries in the record needs a migration and a size limit |
| Clones in pieces left an extent for each piece, and each generation cut them again | Apply joins extents that are adjacent in the file and in one chunk. Forty generations with one insertion each leave at most 81 extents | |
| After the removal of one of two clones of 104 MiB, `status` showed all of it as waiting to be freed | `status` asks for a count of the orphans' references to each chunk. It now shows 104 MiB live and 0 B waiting | A counter in each chunk record makes an unlink visit every extent. `statfs` needs only the sum, so it skips the count |
| `sync` from a snapshot kept a damaged file of equal size and time | Within the cluster it also compares the extents: first by digests, 256 files at a time, and else one by one | Two queries for each file raised an unchanged `sync` of 1,000 files from under 100 queries to 2,191. Equal inode numbers and change times would need none, but a clock that steps back can repeat a time |

A chunk that overlapped before `upgrade finalize` is measured at the next change of its extents.

Nothing rewrites a file whose extents lie in many chunks. Its space is bounded by compaction, but its extent count grows with the number of changes.

A related error: a node whose queue of births had overflowed left the later births out of `missing_bytes`, and reported 0.2 GB while it lacked 6 GB.
It now counts them until the next diff measures the backlog.

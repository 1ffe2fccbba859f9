# Deleted data keeps its space (5.12)

- **Found by** independent testers (models), areas `storage` and `review`.
- **Symptom.** 128 MiB stay allocated while another file grows slowly. A master that restarts just after a deletion keeps 58 MiB for 32 MiB of live
  data. On btrfs, at most 41 of 226 MiB return.
- **Cause.** An open segment releases nothing until it is full or idle for 10 s. The candidates for compaction exist only in memory. On btrfs, a hole
  lowers `st_blocks` without freeing its extent, so compaction sees no gain.
- **Not fixed.** The segment could be sealed after a deletion, the candidates found again at start, and the written bytes counted on btrfs. None of
  that was attempted. From reading, a `scrub` ends the second case.
- **Test.** In `regressions/core`: `test_open_segment_keeps_deleted_data.py`, `test_restart_cancels_segment_compaction.py` and
  `test_btrfs_keeps_deleted_space.py`, which are expected to fail.

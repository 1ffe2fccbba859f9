# `sync` published a build from lost chunks (sync_reuses_lost_chunks)

- **Found by:** an independent tester (a model), in the area "tools".
- **Symptom:** After the cluster had lost chunks, `sync --base` and `--checksum` exited with 0 and left unreadable files, although
  the source was intact.
- **Cause:** The comparison used the checksum in a chunk's reference, or the size and time, and never read the chunk.
- **Fix:** A copy into the cluster asks a master for its count of lost chunks. Unless that is zero, it reads each file before it
  keeps or clones it. An unreadable one is uploaded again, or reported if it is the source.
- **Cost:** One request for each command, and reading all reused data while any chunk is lost.
- **Test:** `tests/system/regressions/tools/test_sync_reuses_lost_chunks.py`.

# Small chunks waited behind the streams of an overload

- **Found by:** `WriteOverloadTest`, after an unrelated change had altered what its seed does.
- **Symptom:** With saturated links between the masters, a write of 100 KiB took 0.4 to 1.3 s. The limit of 1 s failed for 3 of 12 seeds.
- **Cause:** A small chunk passed the store window, but still queued behind the streams on the connection to each peer.
- **Fix:** While a peer takes over 200 ms per chunk, one small chunk at a time uses a second connection to it.
- **Failed attempts:** A higher limit of pending bytes for small chunks changed nothing. A lower one for all chunks left 2 of 12 seeds failing.
- **Cost:** One more connection between two masters, opened at the first such overload.
- **Test:** `WriteOverloadTest.NoWriteFailsAndSmallChunksOvertakeTheBacklog`.

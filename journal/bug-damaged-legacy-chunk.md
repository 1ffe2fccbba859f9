# A damaged chunk in a segment of 0.1.0 stops a bare majority

- **Found by** an independent tester (a model), who checked [the fix of K2](bug-torn-legacy-segment.md).
- **Symptom.** One master of three is down, one chunk is damaged on both others, and one of those restarts. The cluster then refuses writes.
- **Cause.** A regression from that fix. A master must hold every chunk of a provisional segment before it serves, and no chunk can be declared lost
  while a master is down.
- **Open.** In such a segment, a damaged chunk looks like a torn disk copy. The fix stays, because the bug that it replaces lost data. No other fix was tried.
- **Test.** `test_damaged_legacy_chunk_stops_cluster.py`, expected to fail.

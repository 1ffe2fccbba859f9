# One silent master made reads of a compacted file fail (3.21)

Found by an independent tester (a model) of storage.

- **Symptom:** a read with cached extents stalled for 6 s, or failed with `EIO` after 10 s.
- **Cause:** clients reload extents after `not_found`, and each node gave that answer only after the silent master's timeout.
- **Fix:** a node that does not list the chunk answers once most sources have denied it and only silent ones remain. A client also drops its cached
  extents after a timeout.
- **Cost:** none.
- **Tests:** `test_compacted_read_with_silent_master.py`.

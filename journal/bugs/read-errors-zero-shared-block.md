# Five seconds of read errors destroyed an acknowledged file

Found by an independent tester (a model) of the core.

- **Symptom:** reads failed on the disks of all masters while a small file was written. Afterwards the previous small file was lost.
- **Cause:** an append to a packed segment needs a read of its last block. After 3 s of errors the node took that for a bad sector and wrote zeros,
  also over the end of the previous chunk. All masters pack alike, so all destroyed the same chunk.
- **Fix:** the block must fail for 3 s during which direct reads of the file's stamps or of a neighboring block return data. Otherwise the write waits.
- **Cost:** the node exits if no such block is readable for 60 s, also if all of them are really damaged. Its disk must then be replaced or emptied.
- **Remainder:** a transient error of only that block cannot be told from a bad sector. Overwriting nothing would need a new location for the
  appended chunk, whose ID is its offset. A file that [cannot be opened](unopenable-segment.md) for 3 s is still hidden by its replacement, though not
  overwritten. Neither was reproduced.
- **Tests:** `test_read_errors_zero_shared_block.py`.

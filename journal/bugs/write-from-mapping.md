# A write from a mapping of another file stopped the view (3.14)

- **Found by** an independent tester (a model), area `history`.
- **Symptom.** On a writable lagging mount, `lseek` and then `write` from a mapping took 10 s while another host changed both files.
- **Cause.** The write held its inode's lock while it faulted. That READ waited for the view, and the view for proof that the same thread had finished
  its `lseek`.
- **Fix.** A blocked caller [has finished its `lseek`](blocked-caller-holds.md).
- **Cost.** None.
- **Test.** `regressions/mount/test_write_from_mapping_stalls.py`.

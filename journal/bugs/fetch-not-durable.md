# After a power cut, `sync` kept files of zeros (2.7)

- **Found by:** an independent tester (a model), in the area "review".
- **Symptom:** The repeated fetch reported files as unchanged that held only zeros.
- **Cause:** Nothing was synced, and ext4 stored the final size and time before the data.
- **Fix:** A local file that is written in pieces or has holes gets `fdatasync` before its time and name. A smaller one takes a
  single write, whose size ext4 and XFS store only after its data, so a repeated `sync` finds it short and copies it again.
- **Failed attempt:** A final `syncfs` also made the small files durable at the exit. It flushed and waited for the data of every
  other program on that filesystem, so it was removed. As with `cp`, that remains the job of `sync(1)`.
- **Cost:** A fetch waits for the local disk for each file above 1 MiB.
- **Test:** `tests/system/regressions/tools/test_power_cut_zeroes_fetched_files.py`.

# A starved thread blocks other hosts' changes of its file: not fixed (K23)

- **Found by** the random simulation, in 10 of 2,915 seeds, and listed by a review of the journal and the docs.
- **Symptom.** While a thread gets no CPU within a call such as `lseek(SEEK_END)`, other hosts' changes of that file's size wait, and fail with `EIO`
  after their timeout. A lagging mount does not advance its view meanwhile.
- **Cause.** The kernel applies a reply in its caller's thread, so the daemon holds the file's version until that thread has run.
- **What was tried.** The earlier design ended the hold after a timeout, which lost stores and gave wrong sizes. A fence does not cover
  `copy_file_range` or page faults. See [late replies](../late-replies.md#options).
- **Test.** `regressions/mount/test_starved_thread_blocks_writers.py`, which is expected to fail.

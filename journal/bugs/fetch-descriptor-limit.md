# A fetch stalled under a low descriptor limit (3.41)

- **Found by:** an independent tester (a model), in the area "review".
- **Symptom:** With `ulimit -n 256`, a fetch of 700 files did not end.
- **Cause:** Each of 512 workers held a descriptor, and those that waited for one blocked the threads that would close the others.
- **Fix:** The number of workers is at most a quarter of `RLIMIT_NOFILE`.
- **Cost:** Fewer files in flight below a limit of 2,048.
- **Test:** `tests/system/regressions/tools/test_fetch_exhausts_descriptors.py`.

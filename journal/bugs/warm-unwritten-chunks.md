# `cache warm` succeeded although nothing was stored (warm_ignores_failed_store)

Found by an independent tester (a model) of the operator's tools.

**Symptom.** With the cache's filesystem frozen, the command printed "warmed" and exited with 0.

**Cause.** The cache answered as soon as a chunk was in its write buffer.

**Fix.** It answers once the chunk has reached its file, and fails after 10 s.

**Cost.** Each request waits for the write, about 25 ms on an idle disk. Up to 64 files and 16 MiB wait at once.

**Test.** `test_warm_ignores_failed_store.py` in `tests/system/regressions`.

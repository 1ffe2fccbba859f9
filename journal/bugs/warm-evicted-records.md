# `cache warm` succeeded for files that it had already evicted (warm_ignores_evicted_records)

Found by an independent tester (a model) of the operator's tools.

**Symptom.** It reported 25.7 MiB of small files as warmed into a `page_cache_size` of 16 MiB.

**Cause.** It checked the eviction of chunks, but small files are stored in records.

**Fix.** A cache reports how many uses of ranges it has counted, and the first use from which on it has evicted none.
The command fails if that passes the count at its start.

**Cost.** Two status requests. Evicting a range that another client used during the command also fails it.

**Test.** `test_warm_ignores_evicted_records.py` in `tests/system/regressions`.

# A quota of 0 removed the limit (zero_quota_removes_limit)

Found by an independent tester (a model) of the operator's tools.

**Symptom.** `quota set --size 0` and `--files 0` made the directory unlimited, and exited with 0.

**Cause.** Zero means no limit in `SetQuota`, and the command passed it on.

**Fix.** Both options need at least 1.

**Cost.** A script that passes 0 for no limit must omit the option.

**Test.** `test_zero_quota_removes_limit.py` in `tests/system/regressions`.

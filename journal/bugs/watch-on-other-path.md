# A resumed watch followed a new link and omitted removals (watch_resumes_on_other_path)

Found by an independent tester (a model) of the operator's tools.

**Symptom.** After an ancestor became a symbolic link, `watch --since` and `diff --path` reported nothing and exited
with 0.

**Cause.** The path was resolved in the base only if it did not exist in the target.

**Fix.** It is resolved in both. If the results differ, the command fails and names them.

**Cost.** One more path resolution. Such a consumer must use a common ancestor.

**Test.** `test_watch_resumes_on_other_path.py` in `tests/system/regressions`.

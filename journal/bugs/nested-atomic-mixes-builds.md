# An atomic sync inside the destination of another mixes builds (nested_atomic_mixes_builds)

- **Found by:** an independent tester (a model), in the area "operator".
- **Symptom:** One job published `/project` with `--exclude symbols/`, and another `/project/symbols`. Both exited with 0, and `symbols` had files of the
  previous build. The inner run's old tree and manifest could stay in `/project`.
- **Cause (inferred):** The outer run has linked the previous `symbols`, and merges the old tree's directory into that copy entry by entry.
- **Tried:** The outer run now [notices a replaced directory before its exchange](atomic-truncates-renamed-file.md), and links the new one.
- **Still open:** An inner exchange after that check runs in the outer run's old tree, and is merged. The tester's script still shows it.
- **Test:** `tests/system/regressions/tools/test_nested_atomic_mixes_builds.py`, expected to fail.

# An upload mixed two versions of a file (fixed_time_hides_source_change)

- **Found by:** an independent tester (a model), in the area "tools".
- **Symptom:** A file was rewritten during its upload, with the same size and a fixed modification time. The copy had parts of
  both versions.
- **Cause:** The check after each read ignored the change time.
- **Fix:** It compares that too.
- **Cost:** A source file that gains or loses a link after its listing is reported as changed.
- **Test:** `tests/system/regressions/tools/test_fixed_time_hides_source_change.py`.

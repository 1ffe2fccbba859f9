# An atomic sync published files of a cancelled run (2.6)

- **Found by:** an independent tester (a model), in the area "copy".
- **Symptom:** With fixed modification times, a new destination got a file of the cancelled build.
- **Cause:** The files of an earlier staged tree were reused if their size and time were equal.
- **Fix:** Only the destination itself is compared that way. Every other base is compared by contents.
- **Cost:** A resumed run reads the source files that it reuses.
- **Test:** `tests/system/regressions/tools/test_cancelled_build_is_published.py`.

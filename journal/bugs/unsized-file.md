# `cp` copied a file of `/proc` as empty (2.23)

- **Found by:** an independent tester (a model), in the area "reports".
- **Symptom:** The copy of `/proc/version` had no data, with exit status 0.
- **Cause:** A file whose `st_size` is 0 was never opened.
- **Fix:** The last read of every local file asks for one more byte. If it gets one, the file is reported and not copied.
- **Cost:** Empty files are opened.
- **Test:** `tests/system/regressions/tools/test_cp_empties_unsized_file.py`.

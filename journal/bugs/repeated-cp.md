# Repeating an interrupted `cp` left it partial (2.22)

- **Found by:** an independent tester (a model), in the area "copy".
- **Symptom:** The second run exited with 0, and had copied into a subdirectory of the partial copy.
- **Cause:** The first run had created the destination, which changes what the operands mean.
- **Fix:** A new top directory is created with mode 01700, and gets an xattr with the source's name. A run with that name resumes
  it. If the xattr is missing, the run fails and names the remedy. Both marks go when the directory is finished.
- **Cost:** Two more commits for each copy of a directory.
- **Test:** `tests/system/regressions/tools/test_repeated_cp_stays_partial.py`.

# A file that moved within the source vanished from the destination (1.14)

- **Found by:** an independent tester (a model), in the area "copy".
- **Symptom:** A file moved from an unlisted directory into a finished one, and was deleted and copied nowhere. Files that were
  written after their listing were published empty.
- **Cause:** Each source directory was checked only at its own end, and an empty file was never opened.
- **Fix:** Before the first deletion and before a publication, every local source directory must still have its inode and times.
  An empty file is read like any other, and a read also compares the mode and owner.
- **Cost:** One `lstat` and a few hundred bytes for each directory. A change anywhere in the source skips all deletions.
- **Test:** `tests/system/regressions/tools/test_undetected_source_change.py`.

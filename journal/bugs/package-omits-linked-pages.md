# The package's manual links to files that it omits (package_omits_linked_pages)

- **Found by:** an independent tester (a model), in the area "tools", as a lead without a script.
- **Symptom:** In `/usr/share/doc/quorumfs`, the links to the known issues, the changelog, the journal and the tests were broken.
- **Cause:** Only `docs` and `examples` were installed.
- **Fix:** The package also has the top-level pages, `journal` and `model`. The manual names the directories of tests without links.
- **Cost:** About 2 MB when installed.
- **Test:** `tests/system/test_package.py`: `test_package_has_mount_helper_man_page_and_completion`.

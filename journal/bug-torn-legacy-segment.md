# A torn copy of a segment of 0.1.0 passes for complete (K2)

- **Found by** a review of the journal and the docs.
- **Symptom.** `status` said Healthy while a restored master lacked a chunk of the packed segment that was open at the upgrade.
- **Cause.** Such a file has [no room for the first stamp](segment-stamps.md#files-of-the-first-release), and a copy reads the second one last.
- **Open.** No fix was built yet.
- **Test.** `test_torn_legacy_segment.py`.

# Open directories and uploads exceed the documented memory (5.6, master_exceeds_memory)

- **Found by** independent testers (models), areas `lagging`, `strict` and `core`.
- **Symptom.** With 150 descriptors of a directory of 30,000 files, a daemon has 817 MiB under a limit of 256 MiB. Under uploads, a master with a page
  cache of 16 MiB exceeds 530 MiB.
- **Cause.** Each handle keeps its own copy of up to 32,768 entries until RELEASEDIR, and no budget counts them. The master's excess was not profiled.
- **Not fixed.** The handles of one version of a directory could share a listing that `memory_limit` counts, which was not attempted. Only [closed
  files](closed-files-exceed-memory.md) were fixed.
- **Test.** `test_listing_memory.py`, `test_open_listings_exceed_memory.py` and `test_master_exceeds_memory.py` under `regressions`, which are
  expected to fail.

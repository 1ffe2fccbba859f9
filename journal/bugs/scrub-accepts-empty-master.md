# `scrub` accepted a master with an empty tree (scrub_accepts_empty_master)

- **Found by:** an independent tester (a model), area `core`.
- **Symptom:** A master that had set its damaged tree aside reported "ok: 1 pages, 0 records", and `scrub` exited with 0.
- **Cause:** An empty tree has no membership, so the master was a majority of one and confirmed its own digest.
- **Fix:** The comparison of digests fails without voters.
- **Cost:** None.
- **Test:** `regressions/core/test_scrub_accepts_empty_master.py`.

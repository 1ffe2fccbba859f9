# A diverged tree reaches clients (K6, K17)

- **Found by** a review of the journal and the docs. The second symptom appeared while writing the test.
- **Symptom.** With one record changed on its disk under valid checksums, a master served the changed contents until its next digest comparison. When only
  a snapshot had that record, it did so for good, and `scrub` succeeded. A cache kept the record after the master had been emptied and refilled.
- **Cause.** Masters compare only the digest of the live tree, once a second. A cache has no digest with which to compare a snapshot's ranges.
- **Open.** Comparing before each answer needs digests in the read barrier, and would refuse reads on a bare majority that has a diverged member. Comparing
  snapshots needs a new request that mixed clusters tolerate, and a digest for caches. Neither was built.
- **Test.** `test_forked_tree_is_served.py`, expected to fail. It plants the divergence; no fault is known to cause one except a memory error.

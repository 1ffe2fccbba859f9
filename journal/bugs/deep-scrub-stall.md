# A scrub of deep directories stalled writers (deep_scrub_delays_calls)

- **Found by** an independent tester (a model).
- **Symptom.** A `scrub` of directories 5,000 deep stalled other writers for 0.66 s.
- **Cause.** The check walked from each directory to the root, and a slice of 256 records counted none of those reads.
- **Fix.** A walk ends at an ancestor with a lower inode number, which was checked earlier, or at one that an earlier walk has passed.
- **Test.** `DeepTreeCheck` counts the reads, for chains whose inode numbers rise and fall with the depth.

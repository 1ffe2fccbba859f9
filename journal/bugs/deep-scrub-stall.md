# A scrub of deep directories stalled writers (5.15)

- **Found by** an independent tester (a model).
- **Symptom.** In one run on a busy machine, a `scrub` of directories 5,000 deep stalled other writers for 0.66 s.
- **Cause.** Unknown. It was not repeated, so the machine's load is not ruled out.
- **Not fixed.** No attempt is recorded.
- **Test.** None. A limit on a stall of that length would fail on any loaded machine.

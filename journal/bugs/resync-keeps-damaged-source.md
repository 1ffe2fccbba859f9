# A resync kept choosing the one source that could not read its tree

- **Found by** the simulator's random runs, after an unrelated change of timing.
- **Symptom.** After a power cut the masters needed each other for a quorum, and one of them needed a resync. A slave with an unreadable page was
  one transaction ahead of the masters' trees. It was chosen as the newest source forever, and could not repair its page without a quorum.
- **Fix.** Among otherwise equal sources, those of the last failed pass come last. Reporting each failed page as damage was rejected, since
  a source with one unreadable page can still supply most diffs.
- **Test.** `DamagedResyncTest.TurnsToAnOlderSourceIfTheNewestCannotReadItsTree`.

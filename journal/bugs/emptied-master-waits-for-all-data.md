# The runbook said that an emptied master votes before it has all file data

- **Found by** an independent tester (a model), area `core`.
- **Symptom.** An emptied master stayed `catching_up` until it held every chunk, although both other masters had them all. With a disk smaller than
  the data it never voted again, and `node trust-disk` refused it. The runbook said that it fetches most data while it serves.
- **Cause.** An edit of the runbook applied the rule for a master that has lost only chunks to one that has lost its log. A stale disk stays stale until
  `wait_for_data` returns, which accepts no proof from a majority. That is the safe rule, and 0.2.0 has and documents it.
- **Fix.** The runbook has its earlier statement again, and says that such a master needs room for all data.
- **Cost.** None. The cluster still lacks that voter for the whole copy.
- **Test.** None, since only the document was wrong.

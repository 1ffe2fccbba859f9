# A steady listing of a lagging mount failed with ESTALE (8.7)

- **Cause.** A node keeps the transaction of a listing for 5 s after its last use. While a program read the 32,768 entries that the daemon held, nothing used it.
- **First fix.** The daemon renewed it each second while READDIRs arrived. A program that unlinks each entry still failed on a loaded machine, after 2,048 entries in 13 s:
  one `getdents` returns about 1,000 entries, so at 6 ms for each, no READDIR arrives for over 5 s.
- **Wrong guess.** That failure was first put down to a change of the cache's upstream node, which holds the transaction. The simulator shows that this fails a listing too, so a
  lagging client now asks the other masters and slaves before it gives up.
- **Fix.** The daemon renews the transaction for as long as the directory is open. The node's limit of 10 minutes still bounds the space that this keeps.
- **Cost.** One query per second for each unfinished listing of a large directory.
- **Test.** `test_mount_long_listings.py` and `ViewTest.ListingContinuesOnTheNodeThatRetainsItsView`.

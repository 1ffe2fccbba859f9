# Changes of a file with many links

## Problem

A command touches a bounded number of records, so the change of a file with more than 64 links raised the `last_change_txid` of
every directory, for good. Backups, `sync` and subtree leases all rely on that value. And each page of a diff, which has 1,024 links,
read all links of the file in both snapshots without yielding.

## Options

| Option | Outcome |
| --- | --- |
| Count directories instead of links | Not enough: 100 builds made by `cp -al` have 100 directories for each file |
| Visit the directories in follow-up work, and count the change everywhere until then | A reader just after the change still sees every directory rise |
| The same, and a query adds the pending directories itself, up to 1,024 | Chosen. Repeated changes of one file share one job. Only beyond that bound does the change count everywhere, until the job has advanced |
| Put the position of the link into the diff's cursor | A cursor must stay valid on nodes of the previous release |
| Keep the compared links of the last four such files on the node | Chosen. Another node merely reads them again |

## Result

An incremental `backup send` of one changed file with 60,000 links in 60 directories, while mounts of all five masters run `chmod` in turn. Three runs on a loaded machine.

| | Before | After |
| --- | --- | --- |
| Seconds | 2.40, 2.51, 2.43 | 0.90, 0.93, 1.30 |
| p99 of `chmod`, ms | 9.9, 13.0, 12.4 | 5.6, 6.5, 18.7 |
| `last_change_txid` of an unrelated directory, read at once | Rises | Stays |

# Subtree leases, and one check for all leases

## Problem

[A lease on one directory's files](lease-scope.md) cost a commit for each directory of a fetch, and did not cover the
directory's own attributes. A kernel that checks permissions asks for those at every component of a path, so
[`cp -r` out of a strict mount took 11.4 queries per file](user-jobs.md). Sixteen recalls were placed by hand in the
operations, and a forgotten one would have meant a stale answer.

## Design

The scopes are nested: binding, directory, files, subtree. The functions that change inodes note what they change.
`check_leases` then looks at the changed directories and at most 64 of their ancestors, and on a conflict rolls the command back.

| Decision | Reason |
| --- | --- |
| Check after the operation | Only the operation knows what it changes, and one that fails recalls nothing |
| A file with several links is not covered | A change then has one chain of ancestors |
| Holders are counted outside the inode record | A grant would otherwise reach every cache as a change |
| `mkdir` brings a subtree lease | Publishing then needs no query and no further commit |
| A walk asks for `last_change_txid` before it leases a subtree | The recall of a subtree delays every writer below it |
| Nobody leases the root's subtree | A dead holder would stop all changes for 1 s |
| A recall suspends the conflicting grants, except for a sole writer | New readers cannot starve the writer, and `rm -rf` can lease what it deletes |

The first suspension lasted 3 s for every scope, so one new name in `/builds` cost a query for each path through it for
that long. It now starts at 100 ms for a directory, and grows fourfold under contention.

## Counts

`scripts/benchmark jobs --trees headers --files 500`, one run each. For the lagging column, the writer was a writable mount of a
cache. The first column is from [user-jobs.md](user-jobs.md). Times are omitted, because the machine was overloaded.

| Job | Queries per file before, kernel checks | Now, kernel checks | Now, daemon checks | Lagging, either | Commits per file |
| --- | --- | --- | --- | --- | --- |
| `cp -r` in | 6.2 | 0.00 | 0.01 | 0.00 | 2.1 |
| `cp -a` in | 7.8 | 0.00 | 0.00 | 0.00 | 4.5 |
| `tar x` | 7.0 | 0.00 | 0.00 | 0.00 | 6.8 |
| `rsync -a` | 14.6 | 0.05 | 0.02 | 0.00 | 6.5 |
| `rm -rf` | 3.3 | 0.10 | 0.10 | 0.00 | 1.1 |

What remains is one commit for each system call that changes something.

**Rejected: no commit for a `chmod`, `chown` or ACL that changes nothing,** if the same mount had changed the leased file in
the last 10 ms. It was built, and lowered the commits of `cp -a` to 4.3, of `tar x` to 5.7 and of `rsync -a` to 5.5. The argument was
that Linux takes file times from a coarse clock too. But POSIX requires these calls to mark the change time, and our clock is
not coarse: after `creat(a)`, `creat(b)` and `chmod(a)`, the change time of `a` would be older than that of `b`, which no clock
explains. Such a call could also succeed without a quorum.

**A mistake:** listing 300 sibling directories by path took 302 commits, because each got a lease and only a listing of their parent
counted as a walk. Listings now count toward the parent's subtree.

## Many holders, and lost ones

`scripts/benchmark leased_build`: 1,800 strict sessions have leased a build of 50 files, and one is killed just before the change.
Three runs on one 32-core machine with a load average of about 40. Another mount runs `chmod` in a loop on an unrelated file.

| Change | Seconds | Unrelated median before; during, ms | Unrelated maximum before; during, ms |
| --- | --- | --- | --- |
| Overwrite one file | 1.10, 1.05, 1.15 | 1.0-1.3; 1.2-1.4 | 5-21; 8-37 |
| Delete the build | 1.40, 1.25, 1.36 | 1.2-1.6; 1.4-1.8 | 6-9; 10-24 |

The dead holder's term accounts for up to 1.05 s. The unrelated maximum rises, presumably behind the 1,799 releases.

`scripts/benchmark headline 3000 3000 --mounts 14 --caches 2 --files 20000 --duration 10 --faults lose-client` stops a strict
mount that has just walked the others' output directories. Of 30,000 calls in each run, 0 and 29 took over 500 ms with `farm`, the slowest
1.15 s, and none in two runs of `studio`. There was no error.

## Planted bugs

| Bug | First seed of the simulator that fails |
| --- | --- |
| A change ignores the leases of higher directories | 1, but at first none of 108 |
| An own change keeps a directory's old attributes | 1 |
| An open file silently loses its coverage | 1 |
| An own rename or removal keeps the coverage | 1 |
| The rename of a directory recalls no binding | 1 |
| A second link recalls nothing | 5 |
| The holder ignores the end of its term | 76, but at first none of 148 |
| An answer from before a grant is stored | None of 151. `LeaseCacheTest` catches it |

The first bug was planted in the walk for volumes without quotas, and every simulated volume has a quota. So the path that most volumes
take is not simulated by the random runs. The bug is now planted in the part that both walks share.

The ignored term went unnoticed because the workload asked a node before each leased answer, and so never used a lease while it was
cut off. It now also compares, every 100 ms and without a node, what a client would answer with the versions that any client has seen replaced.

## Not done: fewer records per mutation

`fs_benchmark` still counts 6.8. The tree takes 1.9 of the 7.0 µs of a mutation, so one record less would save about 4% there.

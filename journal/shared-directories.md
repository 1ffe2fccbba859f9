# Directories that several strict mounts change

## Problem

No lease on the names of such a directory survives. The kernel looks up each name before it changes it, with the directory's lock
held, and each lookup is a strict query. A file that is created, renamed and deleted thus holds the lock for three commits and four queries.

**Roofline.** A mount changes one name in a directory at a time. Five mounts therefore reach at most five name changes for each
commit time, whatever their threads. MooseFS has the same lock, but answers from one server's memory.

## Options

| Option | Outcome |
| --- | --- |
| Answer "absent" to the lookup before an exclusive create | Chosen. The masters decide the create anyway. It needs proof that this is the last component of an `O_EXCL` open for writing: `/proc/TID/syscall`, and `fuse_atomic_open` in `/proc/TID/stack`. Without that proof, as without `CAP_SYS_ADMIN`, the lookup is a query |
| Find the last component from the call's path | Wrong. A symbolic link on the way may contain the same name |
| Answer the directory's GETATTR from its binding lease | Chosen, for the calls that open a path or change a name, since they return no attributes. Any other call gets a query |
| Skip the lookups of `unlink` and `rename` | Not built. The kernel decides `ENOENT`, `EISDIR` and `ENOTDIR` from them, and nothing reliably tells the source of a rename from its target |
| Lease each new file to its creator | Not built. It would save two of the three remaining queries, so at most a third of the time, and cost each create more records, and each consumer of another mount's file a recall |

Review found that on a read-only bind mount no CREATE follows the lookup, so the caller gets `EROFS` instead of `EEXIST`. That is right only for an open for writing.

## Results

Five strict mounts on one 32-core machine with a load average of 38. Three alternating runs of 1.2 s, in operations per second. The first row is
`bench farm --files 32 --directories 1 --common-percent 100 --mutation-percent 100 --concurrency 20`, the second `bench builds --concurrency 128`.

| Workload | `c021cf0` | Before (`d9a6044`) | After | MooseFS |
| --- | --- | --- | --- | --- |
| One shared directory | 2,640, 2,167, 2,352 | 2,676, 1,673, 2,246 | 3,135, 2,725, 1,986 | 8,359, 6,932, 8,863 |
| Publish, fetch and delete builds | 14,971, 11,533, 13,096 | 16,245, 10,976, 12,831 | 14,820, 11,908, 9,193 | 9,735, 5,721, 6,405 |

The differences between our builds are within the noise, and the aims of 1.5 and 2.5 times MooseFS are missed. The counts are certain:
1,058 creates took 11 lookups, while each rename still takes two and each unlink one. A kernel that checks permissions also asks for the
attributes of each new file, which is a query outside the lock. The second workload took 0.4 queries and 1.2 commits per operation, and 8% of
the commits were for leases.

## The headline

`scripts/benchmark headline 4000 4000 4000 --workload farm --mounts 14 --caches 2 --files 100000 --duration 15` took 0.66, 0.31 and 0.22
queries per request before the faults of its three consecutive runs. The guess that shared directories cause them was wrong: in the third run,
lookups of output files were 1% of the queries, and over 90% were misses on the assets. All three runs together, with two master faults each,
sent 320 releases of leases of any kind for 54,000 measured mutations.

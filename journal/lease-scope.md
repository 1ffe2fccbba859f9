# Lease scope: names only, or files too

## Problem

`stat` and `open` each asked a server twice, and `unlink` and `rename` once before their mutation.
Upcalls for 500 files of `/usr/include` in 45 directories, counted with strace:

| Command | Most frequent upcalls |
| --- | --- |
| `tar x`, as root | 1,772 LOOKUP, 1,500 SETATTR, 1,170 WRITE, 500 each of CREATE, GETXATTR, FLUSH and RELEASE |
| `ls -lR` | 2,319 LOOKUP, 635 GETATTR |
| `rm -rf` | 680 LOOKUP, 545 FORGET, 500 UNLINK |

## Options

| Option | Result |
| --- | --- |
| Give a LOOKUP's answer to the thread's next GETATTR | Not built. Nothing in the requests proves that they belong to one system call |
| Answer LOOKUP without a barrier and let the next request fail with `ESTALE` | Not built. It saves only the barrier, the kernel retries only once, and `O_PATH` has no next request |
| Leases on names only | The previous design, commit 5746ced. Measured below |
| A lease on entries also covers the directory's files | Chosen |

One listing with attributes fills the cache, 256 names for each miss, and the results of own mutations
keep it current. A file with several links is not covered, so a write checks only one parent.

Five masters and four mounts on 16 cores, with the nodes **on tmpfs**, because other work saturated the
disk and the other 16 cores. Ranges of three runs, partly alternating, of 1 s phases. The two builds
also differ by a few unrelated commits. Rates are per second.

| Phase | Names, 1 thread | Files too, 1 thread | Names, 64 threads | Files too, 64 threads |
| --- | --- | --- | --- | --- |
| stat | 2,501-3,071 | 6,490-7,953 | 28,966-36,339 | 37,145-48,710 |
| read | 1,240-1,429 | 2,107-2,273 | 14,142-16,091 | 17,746-19,088 |
| rename | 1,162-1,669 | 1,527-1,800 | 17,616-19,541 | 18,913-20,248 |
| unlink | 1,564-2,164 | 1,652-2,572 | 21,496-21,740 | 25,185-28,229 |
| publish | 567-753 | 572-689 | 4,658-6,179 | 5,060-5,797 |
| create | 2,123-2,135 | 1,923-2,171 | 29,536-35,806 | 32,107-37,588 |
| create-shared | 1,468-1,804 | 1,771-2,473 | 5,168-6,034 | 4,303-5,720 |
| `tar x`, s | 10.3-12.6 | 10.5-13.4 | | |
| `ls -lR`, s | 2.8-3.1 | 1.9-2.0 | | |
| `rm -rf`, s | 3.0-3.3 | 2.8-3.0 | | |

`create`, `publish` and `tar` make their own directories and already had their negative lookups
answered. `rm -rf` saves a query for each file, but recalls the leases that `ls` took on another mount.

## Costs

A write now recalls too, so a dead reader delays it for about 1 s. Three rules bound the recalls: only
a burst of lookups or a lookup after a listing asks for entries; a client stops asking beyond 32 recalls
plus four per second; and a lagging client leases the entries only of directories that it creates.

After `find` over 80,000 files the daemon's peak was 44 MB instead of 22 MB, so the limit was lowered
from 131,072 to 65,536 names.

## Smaller steps

| Change | Gain by itself |
| --- | --- |
| A read under a lease needs no barrier | `read`, 1 thread, three alternating runs: 1,823-1,986 to 2,105-2,438. Within the noise at 64 threads |
| A lagging `stat` or `open` reuses its lookup for 2 ms if the client has seen no newer txid | Not isolated |
| A leased lookup reads `/proc` only if the groups matter | Not measured: the benchmarks run as root |

## Checks and mistakes

The simulator compares each leased answer with queries before and after it. With the recall on writes
removed, 6 of 12 seeds failed. With the check for overlapping own mutations removed, none of 12 did, so
`lease_cache_test.cc` reorders such responses directly. Review found two more mistakes: leases still
answered while an own mutation by a longer path was in flight, and a lagging reader that opened a file
under a lease needed a quorum to go on reading.

## What limited the rate next

[mount-throughput.md](mount-throughput.md) continues from here.

Upcalls. In `create` at 64 threads, 34% of the daemon's time is the kernel waking the caller in the
reply, and 13% is all coroutines. More threads for one mount were not built. In the studio workload at
10,000 operations per second on 14 mounts, the busiest daemon used 52% of a core, nine polling nodes used
8.5 of the 16 cores, and the run fell behind. Its slowest operation by far was `mkdir`: each new actor
starts with one in a shared directory, and the kernel serializes those.

Still one query each: the GETXATTR for `security.capability` before a `chown`, and OPENDIR and GETATTR of
a directory.

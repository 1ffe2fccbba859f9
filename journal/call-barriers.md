# Fewer barriers in one system call

## Problem

The kernel resolves a path with a GETATTR and a LOOKUP for each component, and with a GETXATTR where the caller is not the owner. With
[barriers at the read nodes](read-barriers.md), each waited for its own round, which took 15 to 40 ms at full size. The fetch of a build then took 17 s,
and reads had a p99 of 389 ms.

## A lease replaces the barrier

A lookup that misses the cache under a lease on the directory's files asks without a barrier, and stores the answer as a prefetch does. It returns only what
the leases then answer. Anything else, such as a hard-linked file, takes a second query with a barrier.

## The requests of one call share a barrier

A barrier that began after the system call did is enough for all its requests. The kernel does not say which requests those are, so the daemon infers it from
the thread's previous request.

| Request | Shares the barrier of the previous one if | Why |
| --- | --- | --- |
| LOOKUP | Always | The permission check of the directory precedes it, unless its attributes are granted |
| GETXATTR of the ACL | The kernel's stack shows `fuse_permission` | That function first sends a GETATTR |
| GETATTR of a directory | The previous one looked it up, both stacks show `link_path_walk`, and the call's registers are equal | A component that is not the last is always followed by its permission check |

A strict mount then queries without a barrier. A writable lagging mount uses its view, which the first lookup has moved to the barrier. Without
`CAP_SYS_ADMIN` there are no stacks, and only the first rule applies. No rule applies to an inode with [granted attributes](window-grants.md), and the end of any such grant ends all chains.

The last rule also requires that the caller has no mount inside this one, since a walk ends at a mount point.

## Rejected

- Equal registers alone. A loop repeats them, so it would never take another barrier.
- The GETATTR that follows the last component. `open` with `O_PATH` and a trailing slash both end without one, and `fstat` or `/proc/self/fd` then reaches
  the file without a LOOKUP. So an uncached `stat` takes two barriers.
- Comparing the path. Reading the caller's memory can wait for a page of this mount.

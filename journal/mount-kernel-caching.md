# Kernel caching of directory entries

[kernel-cache-owner.md](kernel-cache-owner.md) has replaced this design, and [window-grants.md](window-grants.md) caches entries on strict mounts.

**Problem.** Under leases, each path component still costs an upcall. In the studio workload that made
10.2 upcalls per operation, and [saturated the busiest daemon](mount-throughput.md).

## Why a timeout alone is wrong

The timeout is relative, and starts when the calling thread applies the reply. A daemon that is paused
between its lease check and its reply therefore installs an entry after the lease has ended. So does a
caller that waits for a core. These repairs fail by argument, and were not built:

| Repair | Why not |
| --- | --- |
| Check the clock after the reply, and invalidate | A path walk can use the entry in between |
| A timer signal that clears the timeout in the reply buffer | Covers SIGSTOP, but not a paused VM or a delayed caller |
| Node IDs that name the lease, refused with `ESTALE` later | A changed node ID invalidates the dentry, which breaks `getcwd` |
| After a pause, answer the walk's last request with `ESTALE` | `O_PATH` has no last request, and `fstat` is not repeated |
| Long timeouts, ended by a notification on recall | It waits for the parent's lock, whose holder may wait for the daemon |

So on a strict mount the cache stays behind `--cache-directories`.

## Why a lagging mount can use it

P4 does not ask for the present. An outdated entry is right until the mount shows something newer, and
only the daemon can do that. `CachedEntries` has three rules:

1. **An entry's lifetime counts from a proof that the reply was applied.** That is the thread's next
   request or, failing that, `/proc` showing that it has slept, exited or run in user mode. The
   kernel does not sleep while it revalidates an entry, so only directories that it already references get a
   timeout. If it has just evicted one, a sleep of over 90 ms for memory could still pass for a proof.
2. **A recalled lease is released after that lifetime.** If the leases may have expired instead, all
   replies wait until the entries have.
3. **An own change ends the timeout before it is sent.** Otherwise a renamed entry would carry its timeout
   into a private directory, or outlive a commit that the mount has already shown.

Waiting for rule 3 would cost `rm -rf` up to 100 ms for each directory. So the rename or `rmdir` is answered
with `ESTALE`. The kernel repeats the call once with fresh lookups, which get no timeout. A call that
may have used up its repetition waits instead, as does a `chmod` that removes search permission.

## The length of the timeout

Directory lookups per asset path, from a model of the studio tree with a million files and all leases held:

| Timeout, ms | 0 | 20 | 100 | 250 | 500 |
| --- | --- | --- | --- | --- | --- |
| 9,700 paths/s on the mount | 6.03 | 2.95 | 2.13 | 1.64 | 1.29 |
| 1,500 paths/s | 6.02 | 3.68 | 3.09 | 2.63 | 2.30 |

Another client's rename of a directory in use waits for the timeout, so 80 ms was chosen to keep that
below the 150 ms limit. Measured, upcalls per operation fell from 10.2 to 5.4.

## Mistakes

- The first conclusion was that lagging mounts can cache nothing, because entries that expire one by one
  would mix transactions. Leased entries hold at every transaction, so they do not.
- In the first version the slowest mutation of a run at 40,000 ops/s took about 100 ms longer than the
  slowest read. Reading the code gave a cause: an entry that expired between `ESTALE` and the repeated lookup
  got a new timeout. A revoked entry is now remembered for one more lifetime.
- The first test of a paused daemon used SIGSTOP, and passed with rule 2 removed: its own load cleared the
  entry. It now stops the daemon at the entry of `writev` with strace, and fails without the rule.

## The gain on a strict mount

An earlier version of the switch, with a timeout of 20 ms and 35 ms of delay for every recall. Ranges of
three runs, on tmpfs, with the setup of [lease-scope.md](lease-scope.md). fsload's paths have three components.

| Phase | Off, 1 thread | On, 1 thread | Off, 64 threads | On, 64 threads |
| --- | --- | --- | --- | --- |
| stat | 4,892-6,880 | 10,927-12,469 | 35,778-38,141 | 65,463-93,730 |
| read | 2,060-2,493 | 2,893-3,457 | 14,306-24,661 | 20,790-24,268 |
| rename | 1,488-1,722 | 2,212-2,474 | 17,833-22,392 | 23,162-26,228 |
| unlink | 1,931-2,659 | 3,197-3,381 | 26,556-30,218 | 33,063-41,118 |
| publish | 615-783 | 851-925 | 4,759-5,323 | 5,332-7,188 |
| create | 1,689-2,201 | 2,412-2,843 | 34,870-39,866 | 37,167-38,205 |
| `tar x`, s | 11.1-12.5 | 8.7-10.4 | | |
| `ls -lR`, s | 1.8-2.0 | 1.1-1.2 | | |
| `rm -rf`, s | 2.6-2.8 | 4.8-5.1 | | |

`rm -rf` was slower because each recall from the mount that ran `ls` waited. Now only the recall of an
entry that the kernel still has does.

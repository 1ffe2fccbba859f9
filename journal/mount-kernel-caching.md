# Kernel caching of directory entries

**Problem.** Under leases, each path component still costs an upcall.

`--cache-directories` gives a leased subdirectory entry a kernel timeout of 20 ms, if every user may
search its parent. After a recall the daemon stops using the lease, and releases it 35 ms later.

Ranges of three runs, on tmpfs, with the setup of [lease-scope.md](lease-scope.md). fsload's paths have
three components.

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

`rm -rf` is slower because each recall from the mount that ran `ls` now waits.

## Why it is off

The timeout is relative, and starts when the calling thread handles the reply. A daemon that is paused
between its lease check and its reply therefore installs an entry after the lease has ended. No repair
was built, because each fails by argument:

| Repair | Why not |
| --- | --- |
| Check the clock after the reply, and invalidate | A path walk can use the entry in between |
| A timer signal that clears the timeout in the reply buffer | Covers SIGSTOP, but not a paused VM or a caller that waits for a core |
| Node IDs that name the lease, refused with `ESTALE` later | A changed node ID invalidates the dentry, which breaks `getcwd` |

Lagging mounts cache nothing more in the kernel. Entries that expire one by one would mix transactions.

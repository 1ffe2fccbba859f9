# The waits of a mount

The rule: the event loop never blocks in the kernel, and no request that may hold a lock of the kernel waits for what needs that lock.
A wait for a caller ends with proof or with a local error, and never by assuming the proof. The tables come from reading the code, and
`test_mount_mixed_load.py` checks the rule under load. They hold for Linux 6.1 and 6.12, except that 6.1 has no shared mappings of these files.

## The locks that a request can hold

| Request | Locks |
| --- | --- |
| SETATTR, WRITE from a buffer, FALLOCATE, COPY_FILE_RANGE, FSYNC, LSEEK, SETXATTR, REMOVEXATTR, GETATTR of `lseek`; FLUSH on 6.1 and 6.12 | The inode's. A truncation also blocks write-back |
| Other GETATTR, GETXATTR | Perhaps the inode's and its directory's, as part of another call |
| LOOKUP, READDIR, CREATE, MKDIR, MKNOD, SYMLINK | The directory's |
| LINK, UNLINK, RMDIR, RENAME | Those of the directories and of the files |
| READ into the page cache, write-back | Its pages, perhaps a background slot, `mmap_lock`, and the lock of any inode that is written from a mapping |
| READ into a buffer | A background slot if it is asynchronous, as for such a WRITE |
| OPEN, SETLK | None that the daemon needs |

## The waits

| Wait | Waiters and their locks | It needs | Why it ends |
| --- | --- | --- | --- |
| `wait_for_callers`, `prepare_attribute_reply` | GETATTR, SETATTR, LINK, WRITE, FSYNC (inode, directory); OPEN, READ | A caller's progress | A lock holder is the proof, and a [blocked](bugs/blocked-caller-holds.md) or [busy](bugs/busy-caller-holds.md) caller loses its hold. The call's deadline |
| The same in `update_kernel` and `update_or_fence` | Invalidations, eviction, SETLK, calls at the fence; own changes, for an alias | The same | The same, without a deadline |
| `wait_for_fetches` | WRITE, FALLOCATE (inode) | The progress of a `stat` | The same. An [unobservable](bugs/unobservable-callers.md) caller has no hold. No deadline |
| `wait_for_view` | Any request of a lagging mount (any) | The invalidations | They need no inode's lock. Page READs get the held version. The call's deadline |
| `finish_round`, `drop_pages` | The above, and page READs (pages) | Page locks, write-back | The drop goes around READs, [readahead fails](bugs/background-limit.md), write-back is answered early, and a truncation raises the fence or times out |
| `wait_briefly_for_callers` | Page READ | A caller that may need its page | It fails after 1 s |
| Room in `served_pages` | Page READ | A drop | See `finish_round` |
| The end of a suspension | Page READ; `lseek` (inode) | The cluster | No lock is involved. Only `lseek` has a deadline |
| `raise_size`, `reduce_size`, `wait_for_refresh` | Any (inode, pages) | A thread's notification or GETATTR | `run_until_blocked` returns once the thread waits for a page |
| `wait_for_late_writes`, `take_copy` | Calls at the fence | A writer's progress; a scan of `/proc` | The call's deadline; the scan has its own thread |
| `BackgroundQueue::wait_for_release` | OPEN, SETLK; SETATTR (inode) | The write-back of other files | The call's deadline |
| `wait_for_releases` | OPEN; SETATTR (inode) | A RELEASE | 100 ms, or the call's deadline |
| `PermissionTable::update_kernel` | LOOKUP, GETATTR (inode, directories) | A refresh that the kernel applies | Every second one needs no lock, and the others are awaited only briefly. The call's deadline |
| `adopt_node` | GETATTR (inode), OPEN | The cluster, then an update | See `wait_for_callers` and `finish_round` |
| `wait_until_ready` | Any, after a restart (any) | Drops of a dead daemon's pages and entries | Its requests have been failed, so they lock no page |
| `wait_for_mapping_lease`, `drop_older_pages`, `wait_for_reduction` | Page READ; READ; invalidations | The cluster, or a refresh | Each has a short deadline |
| `read_system_call` | Any | That its caller sleeps | 1 s |
| `append_mutex`, `truncation_mutex_` | WRITE, SETATTR (inode) | The cluster | The client's timeout |
| `flush_writes`, `wait_for_commits`, `wait_before_reply`, `wait_for_closed_files` | Any | The cluster | The client's timeout |
| `is_in_dynamic_linker` | OPEN | `mmap_lock` | [Its own pool](bugs/open-during-mmap.md) |
| `EntryBarriers::pass_barrier` | GETATTR (perhaps the directory) | The directory's lock | Only a change holds it during a GETATTR, and a [writable mount has no barriers](bugs/directory-setxattr.md) |
| `MoveBarriers`, `try_close_directory`, `finish_changes` | LOOKUP, GETATTR, RENAME (directories); the view | That a caller has run | Blocking and system time count. No deadline |
| `WorkingDirectories` | GETATTR, RENAME; the view | A walk, which needs directory locks | An obstructed walk is given up |
| The event loop | | `/dev/fuse` | Its notifications [lock no page of an open file](bugs/readahead-deadlock.md), and [neither do its replies](bugs/async-read-deadlock.md) |

## What remains

- A caller without a CPU holds its file's version, so other hosts' changes of that file time out.
- The daemon cannot see that an anonymous caller is blocked after a SETATTR, a LINK or, on a lagging mount, an `lseek`. A blocked creator may not have
  set the size yet. If a GETATTR, GETXATTR or change
  of a name holds the inode's lock meanwhile, it fails at its deadline.
- Without a fence, [256 asynchronous WRITEs](bugs/async-writes-deadlock.md) can wait for a drop that needs a background slot. Such READs fail after 1 s.
- The event loop reads `/proc/PID/stat`. On 6.12 that takes `exec_update_lock`, under which `execve` closes descriptors and so sends a FLUSH.
  This follows from the source, and was not observed.

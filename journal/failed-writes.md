# Failed writes

## The kernel's rollback

**Problem.** One recorded history had an io_uring write that returned `EIO`, after which several mounts showed its bytes with the old size.

The first guesses were a stale size in the writer's kernel, a write that the server had applied in part, and an error of the checker. None explains why *other*
mounts agreed. A daemon that answered 3% of its committed writes with `EIO` reproduced the violation in 2 of 2 runs, with `pread` too, and only after io_uring writes.
So the file really had that state.

`fuse_direct_IO` ends with `if (ret < 0 && offset + count > i_size) fuse_do_truncate(file)`, which sends a SETATTR with the kernel's cached size. Linux 6.12 takes that path for
asynchronous writes with `O_DIRECT`; on 7.3 the recorded ones had no such flag. The daemon ran it as an `ftruncate`. **That lost acknowledged data:** a descriptor that is open only for writing
has no lease, so one write that failed with `EDQUOT` removed everything that other hosts had appended since its `open`, or extended a file that they had truncated.
Eight cases of `test_failed_asynchronous_write_keeps_a_remote_change` failed.

The request has the same flags as that of an `ftruncate`, and an asynchronous WRITE has the same as a synchronous one.

| Option | Result |
| --- | --- |
| Answer a failed write with a count of zero | Rejected. The caller gets no error, and many programs then loop |
| Read the caller's system call in `/proc` | Rejected. It is unknown for containers and io_uring workers, so it would need one of the other options too |
| Raise the size to a marker before the error, and recognize that | Rejected. The next append would begin at the marker |
| Refuse every truncation that follows a failed write | Rejected. Programs remove a partial record that way after `ENOSPC` |
| Run no truncation to the kernel's cached size that directly follows a failed write | Chosen |

Such a truncation succeeds if the file already has that size, and otherwise fails with `EIO`, which the kernel's rollback ignores. Both answers are right for a real `ftruncate`
too. The daemon reads the kernel's size before it sends the error, because its own bound includes the other requests of the same call, which the kernel has not applied. It also queues
an `lseek` for the inode's lock, whose request shows that no rollback can follow any more. The cost is two short threads for each failed write.

## A change with an unknown outcome

No recall reports a session's own change. So after a write had failed with `EIO` and yet committed, the writer's strict mount kept the old size and pages until another host changed the file.
Only a truncation had a remedy, one query, which could come before the commit. The client now waits until a heartbeat has raised the session's sequence floor past the request, after which it cannot run any more,
and then refreshes its open files. That covers cancelled calls too. Refreshing only the changed file would need the inode of every kind of change, and saves one query for each 256 open files.

# Creates outside the directory's lock

This design [was removed](bugs/kernel-permission-checks.md). The masters still accept reserved inode numbers from older mounts.

**Problem.** The kernel holds a directory's lock across a CREATE, and the reply waits for a commit. So the threads of one mount
create one file per commit in a shared directory: 230 per second on a network with a round trip of 2 ms, however many they are.
`open` must not return before the commit, so the wait has to move to a later request of the same call.

| Option | Result |
| --- | --- |
| Refuse CREATE, answer MKNOD at once, and commit in OPEN | A prototype reached 3,100 to 4,100 creates/s, but is not safe. `mknod(2)` sends the same MKNOD and no OPEN, and neither request carries `O_EXCL`. Only `/proc` could tell. For a caller that it does not show, even a MKNOD that waits cannot know whether a lost race is an error. The refusal also lasts as long as the mount |
| Start the commit, and answer `ESTALE` so that the kernel walks the path again | Not built. The second walk may end in another directory, which leaves a file that no call created. The kernel also repeats a call only once |
| Answer CREATE at once, and commit in the GETATTR by which the kernel checks the new file's permissions | Chosen. CREATE carries the flags, the lock is released by then, and the GETATTR's error fails the `open` |

The kernel sends that GETATTR only with `default_permissions`. A mount has that before Linux 7.3, in a PID namespace, or by `-o`.
**Otherwise creates still commit under the lock**, because `open` then sends no request after the CREATE.

The reply needs a node ID. A session therefore reserves inode numbers, 64 at a time, as a part of its earlier creates. Such files are
not numbered next to their siblings, so a create is deferred only while several threads create in the directory. One with `O_APPEND` never is.

With five masters on one loaded machine, 32 threads created and closed empty files in one directory, in alternating runs of 2 s.
[Another entry](publishing-on-separate-machines.md#32-threads-in-one-directory) has the rates on a real network.

| Strict mount | Creates per second |
| --- | --- |
| Under the lock | 821, 1,393, 714 |
| Deferred, with `default_permissions` | 3,528, 3,979, 1,988 |

## Cases

| Case | Outcome |
| --- | --- |
| `mknod(2)` | It sends MKNOD, which is never deferred |
| A caller without a thread ID | It is never deferred. Nothing is read from `/proc` to decide |
| A lookup of the name, a listing, or any request about the file | It waits for the commit |
| Another host creates the name first, with `O_EXCL` here | The GETATTR fails with `EEXIST` |
| The same without `O_EXCL` | The masters check the access and open the existing file. The reserved node ID becomes an alias of it |
| A quota, a removed directory, no quorum | The GETATTR carries the error. The entry has no timeout, so the next lookup drops it. inotify has reported the name by then |
| The caller is killed before its GETATTR | The RELEASE discards the create |
| The daemon is killed | A GETATTR in flight gets `EIO`. A later one finds no such inode, and after `ESTALE` the kernel repeats the `open` |

## A wrong guess

A test of racing opens sometimes saw `(deleted)` in `/proc/self/fd`, and the alias was suspected. But a lookup by a second thread makes the
kernel drop a negative entry that has no timeout, even while a CREATE is about to fill it. Without any deferral, 192 of 300 creates showed
this beside a thread that polled the name. The descriptor and the name both work. The test now compares the mounts after the opens.

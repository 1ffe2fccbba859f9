# Names and attributes in the kernel of a strict or writable mount

## Problem

The kernel cached nothing on these mounts, so each path component cost a LOOKUP, a GETATTR and, for a user who does not own it, a GETXATTR. Those were 94 to 99% of the requests of a
compilation or a game's start. A [read-only lagging mount](metadata-grants.md) grants for a day and expires entries by notification, but that needs the directory's lock, whose holder may be the very change.

## Options

| Option | Result |
| --- | --- |
| Timeouts that end with the window | Unsafe. A timeout starts when the caller applies the reply, which a held reply showed in a prototype |
| Long timeouts, and preconditions with `ESTALE` | Rejected after probing 25 calls. The kernel decides `unlink` of an absent name, `rename` between links and others without any request |
| The barriers of the read-only mount | They restart a lock's holder with `ESTALE`, which the kernel repeats only once. That failed before on [writable mounts](bugs/stale-path-change.md) |
| Short entries, gated by their directory's attributes | Chosen. A prototype daemon sent 10.6 requests for each copied file with it, against 37.3 |
| The same for the entries of files | Not built. It saves 2 more, but only if the first lookup is granted, and each `rm` would then wait for that entry to expire |
| Short timeouts on read-only lagging mounts too | Rejected: a repeated `git status` sends 0.3 requests for each file there, and 2.9 here. The two share the proofs of applied replies and attributes |

## The protocol

Everything is granted for 20 ms, and only while a [window](claims-and-windows.md) shows that nobody has claimed it.

| Case | Rule |
| --- | --- |
| A claim arrives | The attributes are invalidated, which takes no lock, and the claim is acknowledged at once. Later GETATTRs of the directory wait until its entries have expired |
| A starved caller | Only a GETATTR grants attributes, since an invalidation voids its reply. An entry's 20 ms count from the proof that its caller has run |
| The window lapses | The daemon revokes everything. If it cannot run, the supervisor invalidates the recorded attributes. If neither can, the timeouts end within the 150 ms for which writers still wait |
| A dead daemon | The supervisor invalidates at once. The next daemon holds all GETATTRs until the old entries have expired |
| An own change | It needs a claim like any other. A rename to another directory returns only after the old one's entries have expired, since the kernel keeps the timeout |
| `rename` or `rmdir` of a cached name | No LOOKUP told the daemon which directory the kernel means, so it remembers the granted names, also for the next daemon. Otherwise `rename` reported success when another host had made the same rename first, and `rmdir` marked a moved directory as deleted |
| [Barrier chains](call-barriers.md) | None continues at an inode with granted attributes, and the end of any grant ends all |
| `chdir` sends no request | Grants are made in periods of up to 2 s, each followed by a scan of `/proc`. The claim for a move of such a directory or an ancestor ends the period, and is acknowledged after the scan |

A period starts only after 64 GETATTRs of directories within 250 ms, so a slow client pays for no scan. Absent names are granted from the eighth miss in a directory, because the first ones often precede a create.

The first design let the kernel cache what the mount had claimed itself. It needed suspended gates, outcomes of own changes and a proof for each of their replies. Counting own claims as foreign removed all that.
The price is that a tree which the mount has just written is not cached.

## A pause between the check and the reply

If the daemon and the supervisor both stop after the daemon has chosen a granting reply, that reply starts its timeout long after the window.

| Option | Result |
| --- | --- |
| Check again after the write | A `stat` can run in between |
| A timer signal that clears the timeout | Misses a stop at the entry of the system call |
| Linked io_uring requests, with an invalidation first | Not built. Containers often forbid io_uring |
| Let the kernel clear the timeout | Chosen |

The daemon polls the supervisor's timerfd with Linux AIO, and stores the timeout in the slot of the AIO ring that the completion will use. `writev` gathers `attr_valid_nsec` from there. The timer's interrupt
writes the completion, and so a zero, although no process runs. With an ordinary variable instead, `test_reply_that_a_paused_daemon_has_chosen_gets_no_timeout` gets the old mode.

## A starved caller that has left its call

The only proof for a thread that computed after a granted lookup was 20 ms of CPU time, counted from the revocation. Until then the directory's gate blocked every other process.
The figures are the longest `stat` beside such a thread and four busy processes on its core, with unprofiled builds on a loaded machine.

| Option | Result |
| --- | --- |
| CPU time alone | 4.0 to 5.9 s at nice 19, and 20 to 27 s with `SCHED_IDLE` |
| Count it from the reply | Not built. A thread that is starved from then on still needs seconds |
| No entries for callers with a low priority | Not built. It misses a later `renice` and cgroup weights, and slows such jobs |
| A kernel stack that shows only the return to user mode | Chosen: 0.04 s, and 0.04 to 0.07 s. It needs `CAP_SYS_ADMIN` |

## Planted bugs

| Bug | Failing seeds of 24 | Directed test that fails |
| --- | --- | --- |
| A GETATTR does not wait for revoked entries | 24 | Simulated |
| An entry's timeout counts from the reply | 24 | Simulated |
| A claim does not invalidate the attributes | 24 | |
| A claim keeps the absent names; the inode's own entry | 20; 19 | |
| Attributes that change a field get a timeout | 20 | |
| A new daemon ignores old entries | 18 | |
| A lapse keeps the entries | 1 | |
| The timer does not clear the timeout | 0 | Simulated and real |
| The supervisor invalidates nothing | 0 | Simulated |
| An own rename does not wait for the old directory | 0 | Simulated |
| No scan; no record of granted names | | Real |

The first directed tests caught too little, because their own earlier calls made the kernel discard the late reply.

## Measurements

`scripts/benchmark jobs --trees headers --files 2000`, with unprofiled builds on four shared cores of Linux 7.3, at load averages of 50 to 200. The ranges cover all runs of strict and writable lagging mounts.
The uncached mount is a strict one under leases. Load raises the counts too, since a timeout then covers fewer calls.

| Requests for each file | Uncached | Directories and absent names | Also the attributes of files | Read-only lagging |
| --- | --- | --- | --- | --- |
| `cp -r` out, as the owner | 28.7 | 11.2 to 11.4 | 9.8 to 10.9 | 5.3 |
| `cp -r` out, as another user | 39.9 | 14.4 to 14.7 | 12.8 to 14.6 | 8.5 |
| `git status` again, as another user | 14.6 | 2.9 | 2.8 to 2.9 | 0.3 |
| The compilation, as another user | 1,214 | 145 to 151 | 139 to 156 | 106 to 109 |
| The game's start, as another user | 27.7 | 5.6 | 5.5 to 6.1 | 3.1 to 3.4 |

A file's attributes gained nothing at first, because each open invalidated them to update the kernel's size. The two runs of `cp -r` above 14 took four times as long as the others.

Seconds of single runs, the first and a repeated one. They are rough:

| Job | ext4 | Uncached | Strict, cached | Read-only lagging |
| --- | --- | --- | --- | --- |
| The compilation, as the owner | 2.0; 1.6 | 6.1; 6.2 | 2.0; 2.3 | 2.0; 1.7 |
| The same as another user | 1.2; 1.3 | 7.4; 6.8 | 2.3; 2.5. Under more load, 4.7; 4.3 | 2.4; 2.6 |
| The game's start, as the owner | 0.57; 0.45 | 5.0; 3.0 | 1.4; 1.0 | 1.2; 0.56 |
| The same as another user | 0.49; 0.52 | 4.0; 3.2 | 1.8; 1.4 | 1.2; 0.87 |

On this kernel, another user sends one GETXATTR for each absolute path, on read-only mounts too, and none for a relative one. That is half of the game's remaining requests, and two thirds of the compiler's.
Presumably the kernel never caches the ACL of the root, whose inode it creates before it has learned that the filesystem has ACLs.

Four processes, two of them with a low priority on one core, checked names and attributes 7.6 million times on real mounts. Meanwhile 215 renames and changes of groups ran, most while the daemon,
the supervisor, both or the read node were paused, or just after the daemon or the supervisor was killed. No answer was stale.

## What remains

- Each `stat` of a file costs a LOOKUP and a GETATTR. The LOOKUP could grant the attributes if the kernel has the inode already. But if it has just evicted that, no invalidation voids the reply, and a
  starved `open` with `O_PATH` would then get an old `fstat`.
- The search for a process that entered a cached directory races with the other host's rename once the writer stops waiting, after about 250 ms. `getcwd` is then old until the search has ended.
- Two faults at once, such as a starved caller while the daemon and the supervisor are paused, can leave attributes valid for 20 ms too long.
- The simulator translates requests by itself, so the chains and the records of granted names are tested only on real mounts.

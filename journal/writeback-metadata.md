# Creating and deleting trees without waiting

On small files, a strict mount is within 1.3 times a daemon that only waits for each commit. `mount --writeback-metadata` removes the wait, and so gives up
"durable when the call returns". [Caching](../docs/caching.md#creating-and-deleting-trees-without-waiting) states what it promises instead. The code is in `src/client/staging`.

## Design

| Part | Job |
| --- | --- |
| `SubtreePolicy` | Selects the directory to lease |
| `SubtreeTable` | Acquires, renews and releases the exclusive leases, and fetches their records |
| `SubtreeStore` | The records of one subtree, in the masters' own schema. It reports a key that it cannot know as a *miss* |
| `Predictor` | Runs `fs::run_operation` and `fs::run_query` on a store |
| `ChangeStream` | Sends the changes in order, in batches |
| `StagingClient` | A `Client` that routes each call to the store or to the cluster. A mount without the option has none |

**The rules exist once.** The client runs the masters' code on raw records. After a miss it discards the result, fetches the records (`ReadSubtree`) and runs the
change again. Each step of a batch carries a checksum of its result, and the masters refuse a step whose result differs. So every run compares local and committed
results, in production too. `AcquireSubtree` names the version of the rules, and fails if the masters have another.

**The lease is exclusive.** Every other change in the subtree, also one of the holder, recalls it, and the holder releases it only when its changes are committed.
Each batch checks the lease, and passes the claim check like any change. Readers do not recall it: they read the committed prefix.

**One stream for the whole mount, with one batch in flight.** The prefix then holds across subtrees and across failover without further rules. A batch has up to 512 steps, so the
round trip does not limit the rate. Adjacent writes are joined up to 1 MiB. Those of over 128 KiB are transferred ahead, eight at a time.

**Inode numbers and times come from the client**, since `stat` must not change at the commit: numbers from ranges of 2,048 that the masters reserve, times from its estimate of the cluster's clock.

**The backlog is bounded by its drain time.** Its limit grows while batches commit within 250 ms, up to an eighth of `memory_limit`. No change is accepted while the oldest is 1 s old, or
after the lease's term. The stream uses at most half of the room that the last batch reported for quotas and the volume, so its own changes never exceed a limit unnoticed. That was wrong at first: a tester filled the quota from a second
subtree of the same mount. Each own change, in the stream or not, now reduces the room of all subtrees.

## Decisions

- **A loss fails the whole mount, until someone acknowledges it.** Failing only the subtree is not enough: a script would still create its `done` marker next to
  the tree, or rename an ancestor. The supervisor's shared memory tells a new daemon that its predecessor had a backlog.
- **Every rename of a directory, or between directories, is a barrier.** A program cannot know where the lease ends. rsync's renames within a directory are not.
- **Removals start a lease after the third in a row**, and it moves to the parent as the walk climbs. The last `rmdir` of `rm -r` is outside the lease, and so a barrier.
- **No file data is read from the backlog.** A read waits for the file's last change, and then takes the ordinary path.
- **The buffers of `--writeback` are not used.** They are outside the stream: a marker file was committed before an earlier buffered write, and barriers missed its failure.
- **Only strict mounts.** A lagging view would have to merge two histories.
- A lease that ends after fewer than 16 changes doubles the number of changes before the next, so two hosts in one directory do not recall each other in turn.

## Measurements

`scripts/benchmark jobs --writeback-metadata --trees headers`, with 3,000 files, an unprofiled build, a mount at a master, and four cores of a machine with a load average of 40 to 100.
The times are those of two single runs, and include one final `fsync`. MooseFS ran once on the same cores. 0.3.0 was not measured beside them.

| Job | With the option, s | Upcalls per file | Commits per file | MooseFS, s | Its upcalls per file |
| --- | --- | --- | --- | --- | --- |
| `cp -a` | 3.8, 10.7 | 23 | 0.3, 0.5 | 10.2 | 8.5 |
| `tar x` | 2.0, 2.9 | 22 | 0.1 | | |
| `unzip` | 30, 20 | 91 | 1.6, 1.1 | | |
| `rsync -a` | 7.0, 8.3 | 39 | 0.2, 0.3 | | |
| `git clone` | 6.7, 4.6 | 28 | 0.2, 0.1 | | |
| `rm -rf` | 1.3, 1.0 | 5.8 | 0.04 | 0.9 | 2.8 |

That is far from the aims of 10 times MooseFS for `cp -a`, and 5 times for `rm -rf`. What remains:

- LOOKUP and GETATTR are two thirds of the upcalls or more. The kernel caches no name on such a mount, since its grants rely on a claim before each change.
- A mount at a master has no windows, and each batch suspends its directory leases. So paths through the directories above the subtree cost queries: 1 to 3 per file for `cp -a`, and 8 for `unzip`.

## Tests

`tests/simulation/staging_run.cc` runs a writer with this client beside another host, under faults, and compares each result and each state that the other host sees with a model. `staging_test.cc`
has the directed cases, and `tests/system/test_mount_writeback_metadata.py` those with real processes.

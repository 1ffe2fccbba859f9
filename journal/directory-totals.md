# Recursive directory totals

**Problem.** `du`, quotas and "did anything below this directory change" need exact totals without a
walk. Paths are 4 to 10 deep, so updating every ancestor in each transaction would touch more records
than the operation itself. The budget is 10% of the write path.

**Method.** `fs_benchmark`: 262,144 creates of 64 bytes in batches of 64, over about 2,000 directories
with log-uniform popularity. The machine had a load average of 30 to 47 on 32 cores. One binary's CPU
time per create varied from 9.1 to 15.7 µs between runs, so times could not rank the options. The
record counts are exact, and the profile shares come from one `perf` run each.

| Option | Records changed per create | Settling, share of the profile | Totals query |
| --- | --- | --- | --- |
| No totals | 4.40 | | |
| Journal, settled whole every 512 deltas | 5.65 (+28%) | 14.7% | 0.21 to 0.25 ms |
| Journal in 8 shards, one settled every 512 deltas | 4.87 (+11%) | 6.1% | 2.7 to 3.1 ms |

The profile share leaves out the tree's work on the extra records. With it, totals still cost a little
more than 10% of apply, which is itself only a part of the write path.

**Choice.** Shards. Writes are far more frequent than totals queries, and each step stays as short as
before. The price is the query: it reads the inode of every journaled directory and its ancestors, and
under this load it holds the event loop for longer than the 1 ms that other work keeps to. `kShardCount`
trades one against the other. Caching the propagated journal for each txid would help repeated queries.

**Wrong guess.** I expected 512 deltas to amortize well on skewed traffic. They did not: the long tail
of the distribution, with its ancestors, left more than one totals record to write per create.

**Not built.** A dirty flag in each directory, cleared by the sequencer: it costs one more record per
directory and transaction, and its backlog is bounded only if that sequencer keeps up. The journal is
settled inside apply, so it is bounded on every node.

**Details that took thought.**

- A moved directory takes only its settled totals along. Its journaled deltas find the new ancestors
  when they are settled, so a rename needs no flush.
- A removed directory keeps its parent pointer, and is not reclaimed until a whole round has passed it.
- Quotas keep their own eager counters, since a check on each write cannot afford the query. A volume
  without quotas skips them on one comparison.
- Checking a quota at each half of an exchange counted both files at once. A rename now checks its
  net effect.
- The first version iterated a hash map while settling. The records were equal on all masters, but the
  order of page loads would have differed between processes and broken the replay of simulator seeds.

## Second round

On a real master under `studio`, settling had 17% to 19% of the event loop's samples in overload, when
thousands of actors each touch their own directories, and 5.3% at a sustainable rate. The latter is
about a sixth of apply. So the budget holds for the loop as a whole, but not for apply alone, and
not in overload. A build without totals changed 4.40 records per create; its time was within the noise.

- Ancestors now come from the path cache ([apply-speed.md](apply-speed.md)), and sums are kept in a
  vector with a hash index instead of an ordered map. The query fell from 2.4 to 4.4 ms to 0.17 to
  0.20 ms. Slaves, caches and scrub have no path cache; scrub's first step held the loop for 3.4 ms.
- The longest steps of apply, probably those that settled, took 2 to 4 ms on the loaded machine. 16 shards with a step every 256
  deltas halve the step's work and keep the journal's size, for 4.89 records per create instead of 4.87.
- A directory whose inode is rewritten anyway now settles its own deltas there. The figures are in the
  second round of [apply-speed.md](apply-speed.md).

## Sizes beyond 64 bits

Three sparse files of 2^63-1 bytes wrapped the total around, and a directory whose sizes added up to 2^64 could be
moved into any quota. A lower limit on a file's size only raises the number of files that it takes. Refusing growth past
2^63 in the volume would let one user's `truncate` stop everybody's writes, and refusing the query would take `du /` from
everybody. So byte counts have 128 bits. The upper half is a carry on top of a signed lower half, which makes it zero, and
absent from the record, for ordinary negative deltas too. A count that wrapped before the upgrade stays right only modulo 2^64.

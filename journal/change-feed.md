# Following by polling, and choosing an upstream

## Problem

Forty read nodes must follow the masters without slowing a commit, and must leave a dead, frozen or
isolated upstream within about 200 ms.

## Options

- **Push, with a queue per follower.** Lowest lag, but the apply path then does work per follower and
  needs a rule for a full queue. Not built.
- **Ship log entries.** Fewer bytes, but a cache cannot run an operation on a partial tree. Not built.
- **Followers poll a ring of change sets.** Chosen. Publishing moves one object into a deque; the
  first poll encodes it for all. The poll is also the heartbeat (75 ms) and the flow control. A
  follower polls at most every 3 ms, which adds up to 3 ms of lag per hop. In the simulator, 10,000
  transactions in one second cost the upstream fewer than 350 frames.

Each answer carries the path of read nodes back to a master and whether that master has a quorum. A
fixed order of nodes would also prevent cycles, but would override configured preferences.

## Results

Three masters, a slave and two caches as real processes, 1,000 operations/s with all reads through
the read nodes, on a machine with a load average near 47. The slave was stopped for 2 s, and later
killed together with a cache. No operation failed and the slowest read took 171 ms. One run.

## Clients that read their writes

When a master stalled, writable mounts of the read nodes behind it waited 500 to 600 ms. Three changes,
measured only together:

- While transactions arrive, the heartbeat is 10 ms and the response timeout at least 50 ms, instead of 75
  and 100 ms. In the simulator a follower then leaves a frozen node within 90 ms.
- A read node refuses a query after 40 ms behind, instead of 500 ms, and the client sends it to a master.
- A node on which a request has waited in the last second polls every 0.5 ms, and so does its upstream.

With 14 mounts at 3,000 operations/s on tmpfs, the sequencer stopped for 2 s and later two masters killed, the slowest
read took 49 ms and the slowest mutation 59 ms. The median read took 1.0 ms. One run, at a low rate.

Moving records for insertions was 13% of a cache's profile, so a written range now splits at 24 KiB
instead of 128 KiB. The gain was not measured.

When 200 to 400 clients fetched a new file through 4 slaves and 36 caches, the masters served each chunk 6.5,
6.3 and 0.4 times on demand in three runs, beside the backfill of each slave.

## What failed

- A failover first only reset the request connection. That does nothing to a connection that is
  still in its handshake, so the first miss after an upstream froze was still waiting when its
  client gave up after 1 s. The channel is now destroyed, and the miss takes under 250 ms.
- The route alone does not reveal an upstream that answers but whose disk has stalled. A candidate
  must also have reached the highest txid that any node reported a second earlier, so that case
  takes 1 to 2 s to leave.

## Lag on a busy cache

On 146 machines, lag p99 was 0.6 to 1.8 s in some runs. Sampling every node's txid locally, with measured clock
offsets, showed that the slaves stayed within 40 ms and that the lag arose on single-core caches. Two causes
were reproduced with one slave and two such caches:

- **Queries.** The feed yielded after 512 changes, so at the peak it needed about 150 loop iterations per second.
  A saturated loop has fewer, and the lag then grew for as long as the load lasted.
- **Chunk transfers.** The feed used a bulk connection, and one core has one bulk thread. Each poll and each response
  waited for a turn of 50 other connections, at 256 KiB each.

The query test is 15,000 mutations/s and 16,000 ops/s on the two caches for 10 s, about six times their share of the peak.
Two busy loops leave the "starved" cache a sixth of its core. In the fetch, 50 sessions per cache read 16 MiB each.
Each figure is the lag p99 of one run, in ms, and each row adds to the one above.

| Change | Queries: cache | Queries: starved cache (its queries/s) | Fetch |
| --- | --- | --- | --- |
| None | 2,254; 1,527 | 3,699; 5,595 (1,888; 1,651) | 521; 409; 430; 477 |
| Apply a batch without yielding | 180 | 652 (3,681) | 426; 444 |
| A cache's feed uses a control connection | 712; 363 | 1,696; 2,287 (2,986; 2,884) | 122; 69 |
| Rejected: 8 queries per iteration after a batch of 128 KiB | 97; 83 | 251; 319 (718; 1,075), and 9 timeouts | 67; 67 |
| Instead: 32 queries | 179; 130 | 472; 555 (2,102; 1,638) | 45; 66 |

- The control connection made the query case worse, because the loop reads 256 KiB of a connection per iteration. That
  is a quota again, so the iterations have to be short. The limit costs an idle loop nothing, unlike waiting
  for the backlog, which would stall a cache behind a slow link.
- A slave's feed carries file data and stays on a bulk connection.
- At the normal share of the peak, lag p99 was 19 to 30 ms with every variant.
- Wrong guesses: empty caches and the saves of ranges. 120 empty caches have a lag p99 of 58 ms, and 54 ms when warm.

## A slow master

With those changes, 146 machines still had runs with a lag p99 of 311, 365 and 1,006 ms, and of 1.8 s in a closed loop. In the first three,
the late nodes were one slave and its nine caches, and the hypervisor took 0.8 to 1.8 cores from that slave's master.
The master stayed within 112 ms and the slave was three quarters idle, so the transfer was slow. The slave never left,
because it judged its upstream only by the txid that this reported.

Now three consecutive polls of over 60 ms demote a master for 30 s. At 50,000 ops/s, in single runs unless stated:

| Lag p99 | Before | After |
| --- | --- | --- |
| One master's packets are delayed by 30 and then 80 ms | 484 ms | 113 ms |
| 1,800 strict sessions, no fault; the skew differs between the columns | 1,006 ms | 71 to 227 ms in 11 runs |

A slow slave is not demoted: that was not observed, and a saturated cache would take every slave for slow. Not tried:
several polls in flight, or larger batches.

# Strict reads through read nodes

## Problem

With 1,800 strict mounts, the masters received about 14 requests for each operation while 40 read nodes were idle. The median read took 430 ms at a
tenth of the intended load, and the fetch of one build did not finish.

## Changes to the policy

A prototype measured these on one machine, with 60 mounts, delayed links and masters that were limited to the full-size cluster's rate per mount.

| Change | Load, equivalent | Before | After |
| --- | --- | --- | --- |
| After a listing, misses of files count over 10 s and not 50 ms. Slow replies had kept a walk from earning its lease | Fetch | 41 to 50 of 60 unfinished at 30 s | All finish, median 13 to 20 s |
| Lookups count toward the subtree lease of a quiet parent | 5,000 ops/s, strict | Median read 354 to 1,229 ms | 27 to 29 ms |
| A writable lagging mount no longer moves to a master when its feed is slow. One master had reached 2.1 million watches | 15,000 ops/s, mixed | Strict 2,695 ms, writable 328 ms | 664 ms, 10 ms |
| All three | 30,000 ops/s, strict | | Still collapses |
| All three, and barriers at the read nodes | 50,000 ops/s, strict | 104 operations finish | Keeps up. Median 11 to 31 ms, p99 397 to 549 ms |

The third has a cost: after each own change, such a mount waits for its node's feed, however slow that is.

## Barriers

A read node asks a master for a barrier, waits until its feed has reached that txid, and compares the root digests. One round serves all queries that
arrived before it began.

| Question | Choice | Rejected |
| --- | --- | --- |
| How does a client know that the answer is strict? | A message type of its own, which a node of 0.3.0 cannot answer | A flag in `QueryRequest`: an old node closes the connection, and each caller would have to check the version |
| Whom does a cache ask? | A master | Its slave: fewer requests at the masters, but two rounds in sequence |
| How does the cache get the barrier's transactions? | From its feed | In the master's response: each of 40 nodes would then draw the whole feed from the masters |
| Where does a refused query go? | To the next of four read nodes in different racks | To a master, as a lagging query does. At the loss of a rack, that stalled calls for 10 s in a full-size run |
| What does a refusal mean for the node? | It gets no strict queries for 1 s | A demotion, which would also move the mount's subscription from a node that only lacks barriers |
| What is a node's load? | The connections that sent a query in the last 30 to 60 s | Its request rate, which is zero everywhere when the mounts start together |

In the simulator, 240 clients that each sample four of 12 nodes leave 16 to 24 on every node. When a rack with five of those nodes and two masters
is cut off, no query reaches a master and none takes 300 ms.

## At full size

With 1,800 default mounts and only the changes above, no query reached a master, and the fetch took 14.9 s. At 15,000 ops/s reads had a p50 of 52 ms and
a p99 of 381 ms, and 50,000 ops/s saturated at 32,000. Besides [barriers in sequence](call-barriers.md) and [renewals](lease-checks.md), that run showed:

| Observation | Change |
| --- | --- |
| Nodes whose master had lost a third of its CPU made 13 to 22 rounds per second, and the others 50 to 59. The hedge delay had adapted to that master | While rounds take over 5 ms, every eighth sends its hedge at once. A master that answers it in half of the usual time gets the next rounds |
| Read nodes received a ping for every two queries. After two responses, the probe interval fell to 5 ms, far below a normal reply | It returns to the hedge delay. Doing so for masters too raised the copies of 10,000 simulated queries under overload above 11,000, so they keep their probes |
| 150 edits of scattered files per second removed the subtree leases: 104,000 queries and 11,700 lease requests per second, and a read p50 of 1.8 s | None. That needs claims in place of leases |

## Mistakes

Wrong guess: a strict client may contact its read node first. After the masters were restored from a backup, it could adopt the history of a stale cache, and
all masters then refused it. It now uses read nodes only after a master has answered.

Wrong guess: a node that is cut off finds all masters silent within 200 ms. One that had not yet connected to all of them took 3 s, because overdue
handshakes extend each other's allowance. A barrier request now waits at most 100 ms for a connection.

Wrong guess: a node that lacks barriers still serves chunks. One that was cut off from the other nodes stalled a read for 3.4 s, and five for up to 14.6 s.
A strict client now ranks a node last for chunks after a refusal. The first query usually ends by a hedge before any refusal, and load causes lost hedges
too, so those leave the ranking alone and only shorten the wait for a stalled transfer to 200 ms.

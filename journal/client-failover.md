# Client failover: probes decide, hedges only help

## Problem

Clients of a stopped master must finish within 150 ms, also when a whole rack stops. A stopped
process keeps its sockets open, so the only sign is silence. But every master is slow during a
takeover or an overload, and a client that then resends everything multiplies the load by up to five.

## Options

- A timeout of tens of milliseconds on each request. Not built: it is that retry storm.
- Hedges within a budget only. Not built alone: a client with 200 requests in flight has tokens for 8.
- Treating "no response on the connection" as failure. Not built: with thousands of sessions that
  have one request each, every slow request looks like that.
- Chosen: after 5 to 10 ms without a response, send a probe that needs neither disk nor quorum. A
  node that misses it (15 ms plus three times the recent probe latency) is silent, and all its requests
  fail over outside the budget. A node that answers probes but loses three hedges within a second
  by a factor of three is demoted in the same way, which covers a master that is cut off from its peers.

A silent node gets only probes. That also keeps later refusals exact: a mutation that was never
queued to a frozen master can fail with EROFS instead of EIO.

## Numbers

Simulator with scripted nodes, 50 to 250 µs one way, 200 mutations in flight, 100 runs, time until
the last one finished. A takeover is not included.

| Fault | Median | Worst |
| --- | --- | --- |
| The preferred master stops | 5.9 ms | 6.0 ms |
| It and any other master stop | 5.9 ms | 27.5 ms |

Probes were expected to be the usual detector. With a budget available the lost hedges are faster,
and the probe matters only when the standby is stopped too.

With every master answering after 500 ms, 1,000 requests caused 1,008 copies and 1,024 frames.

One run with real processes, on 32 cores at a load average of 46: `bench studio` at 10,000 ops/s for
9 s, with the sequencer stopped for 2 s and later killed together with a second master, had no error.
The slowest operations took 104 ms at the stop and 115 ms at the kill, against 10 to 25 ms in most
other intervals. The share of the takeover in those was not measured.

The first version let each pending request wake up to check for silence. One monitor per node
replaced that, because the wake-ups grew with the backlog. User CPU per operation of `bench studio`
with 512 in flight against a single-process, in-memory stand-in for the cluster, alternately, on a
heavily loaded machine: 13.3, 13.7 and 12.2 µs before; 11.9, 9.9 and 11.2 µs after. That includes the
workload and TLS. The profile is flat, with the coroutine bodies on top, which suggests cache misses
on their frames: with one request in flight on the simulator, a query costs 1.5 µs, server included.
See request-path.md for the later measurement.

## A node that stops during a probe

Some requests once waited the whole 2 s of a stopped sequencer. Reading the code showed a way: if a
response arrived after a probe had left, the detector ended, and no new one started until the probe
timed out after 3 s. The detector now runs for as long as its probe.

## Handshake storms

A slow handshake looked like a silent node, so the client connected to the next one, which made
handshakes slower. All runs are single, on tmpfs and on an overloaded machine.

| Run | Before | Change | After |
| --- | --- | --- | --- |
| 5,000 sessions start in one process | Out of its 20,000 descriptors | The allowance for a handshake grows fourfold with each overdue one; a hedge before 250 ms opens no connection; a lost standby is replaced within 5 s instead of at once | They start. The loss of a rack at 10,000 ops/s causes no error, and 176 ms at worst |
| 200 clients fetch 8 MiB from 36 caches | 25 errors, 13.4 s at worst | One more bulk connection per 32 calls; expired handshakes are skipped | No error, 6.2 s |
| 400 clients, on other cores | 4.8 s at worst, 4,838 descriptors | No hedge while the copy waits for its own handshake | 2.7 s, 3,815 descriptors |
| 1,800 clients fetch 2 MiB | 2 of 3,600 reads in 26 s, with 78% of the CPU time in handshakes | New connections pass through the handshake queue one at a time | All reads in 19.5 s, after 970 timeouts |

The last run is still a failure. All clients share one process there, so their handshakes share one
queue. A bulk connection that times out makes its whole node silent, and the clients moved on as far as the
masters, which served 513 reads of 2 chunks. Next: keep a node whose control connection answers, and repeat
the run with the clients on many machines.

Hedging `OpenSession` after 5 ms opened a second session whenever commits were slow. It expired later,
and retained orphans until then. That request is now hedged after 500 ms.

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
A query passes through seven frames; fewer and smaller ones are the next step.

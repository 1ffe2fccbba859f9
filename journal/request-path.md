# The CPU cost of a request

## Problem

`bench studio` cost the client 10 to 12 µs per operation, and an open loop at 100,000 ops/s delivered
46,000. The suspects were coroutine frames, timers, the codec, and storms of hedges.

## What was measured

`client_benchmark` runs the client library, RPC and TLS against a node that answers at once. CPU time
per request, one run on a loaded machine:

| In flight | Query: client, node | Mutation: client, node |
| --- | --- | --- |
| 64 | 1.9, 1.0 µs | 1.5, 0.7 µs |
| 1,024 | 3.8, 0.9 µs | 3.8, 0.9 µs |

So the guess was wrong: with batching and warm frames the path is already near 2 µs. Its profile is
flat, with timers at 6%, clock reads at 3% and allocation at 3%, so a timer wheel and a frame pool were
not built. The rest of the client's cost in `bench` is system calls for small batches, cold frames and
the workload itself.

In the collapsed run no client thread used more than 15% of a core, while the event loop of every master
was always runnable. Their time went to queries (19%), running commands (18%), directory totals (16%)
and applying changes to the tree (13%). An overloaded open loop probably also costs more per operation than a
closed one, because it has 16,384 actors with directories of their own instead of 512.

## What changed

`bench` kept 16,384 workers asleep, each with a timer for one future arrival. One task per thread now
dispatches the same arrivals. That did not change the throughput of an overloaded cluster, and its gain below
saturation was not measured by itself.

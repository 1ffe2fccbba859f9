# The structure of `quorumfs bench`

## Problem

One workload has to run through the client library and through mounts, in open and closed loop, and
verify every answer. If clients share mutable files, ENOENT is sometimes right, and a benchmark that
accepts it would also accept a lost file.

## Decisions

- Operations belong to sequential actors that change only their own directory, and shared files are
  immutable. Every answer is then known exactly. The price is that no two clients contend for a name
  or a lease; the history checkers cover the correctness of that, and nothing here covers its speed.
- An open-loop arrival takes an idle actor of its client or adds one, so a slow operation never
  delays the next arrival. After a stall there are therefore more actors, and for a moment more
  `mkdir` operations than usual.
- Workers take arrivals from a shared schedule and sleep until they are due. A dispatcher thread
  would add a cross-core wake-up to each operation on a mount, and a schedule per thread would queue
  arrivals behind one slow system call while other threads are idle.
- The library runs each read by its whole path, with leases off, so every counted operation is at
  least one request to a node.
- Contents are a 4 KiB random pattern combined with a key per block. A test checks that the chunk
  codec cannot shrink them.

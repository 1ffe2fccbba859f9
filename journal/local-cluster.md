# Addresses and processes of a local cluster

Fault tests run many clusters at once, and kill and restart their nodes. A node must get its address
back, and a command must never signal a process that is not its node. The options below were compared
by reasoning; only the chosen ones were built.

## Addresses

| Option | Fault |
| --- | --- |
| Bind port 0 and record the result | The port is ephemeral, so any outgoing connection can take it while the node is down. |
| Probe for free ports below 32768 | The port of a killed node looks free to the next `cluster up`. |
| A machine-wide file of reserved ports | Shared state that `rm -rf DIR` leaves behind. |
| **A random address in 127.0.0.0/8 for each cluster, and probed ports below 32768** | Two clusters share an address with probability 1 in 254³. |

## Processes

A pid file is wrong after pid reuse, and `kill(pid, 0)` succeeds on a zombie, which lasts forever in a
container whose first process does not reap. Instead the child takes an fcntl lock before `exec`, and
`F_GETLK` returns the owner. Nothing is stored, and two concurrent starts cannot both succeed.

A killed process keeps its lock until the kernel has freed its memory, so `kill -9` followed at once by
`cluster start` could find it still running. `start` therefore waits up to 2 s for the lock, and `up`
starts any node that exits while it waits, once.

# Connections and file descriptors

## Problem

A node accepted connections until it had no descriptor left. Its next write then could not open a segment file, and a
failed write aborts the process. One misbehaving client could end every master in this way.

## Options

| Option | Fault |
| --- | --- |
| Only retry a failed `open` | The node lives, but stalls for as long as the clients stay |
| One limit on accepted sockets | A master that restarts can no longer reach its peers, and `status` cannot say why |
| A second port for nodes | Changes every deployment, and that port can be exhausted too |
| **Limits by role, decided at the end of the handshake** | A refusal costs a handshake |

Half of the descriptors, but at most 1,024, stay free for files and outgoing connections. Clients may use the rest
apart from a reserve, in which admins, then read nodes, then masters may go further. The server refuses before it
echoes the traffic class. A client therefore knows that it has sent nothing, and moves to another node.

The limit is read at each decision, because `prlimit` can change it. If it falls below the open connections, the
newest ones of clients are closed, and `open` waits for that.

Two other ways to take descriptors needed rules of their own:

- Sockets that never start a handshake have no role. They used to occupy the 1,024 handshake slots for 5 s each. Now
  a slot is taken only after the first message, and while connections wait for a descriptor, a silent socket is
  closed after 500 ms.
- The HTTP library accepts into a queue without a bound. Its accepting thread now waits for an idle worker.

## Known costs

- A node keeps up to 256 idle segment files open, so a limit below 1,024 can be exhausted without any connection.
  An `open` then fails after 30 s.

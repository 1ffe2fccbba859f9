# Revoking credentials

A mount keeps its connections for months, so revocation has to reach open connections. The options were
compared by reasoning; only the last was built.

| Option | For | Against |
| --- | --- | --- |
| X.509 revocation list in the TLS handshake | Standard | Open connections stay valid. An expired list refuses everyone. |
| A list in the replicated tree | One command reaches all nodes | Needs a quorum. A node that resyncs from an empty disk has no list until it finishes. |
| **A file of serial numbers on each node, checked for each request and response** | Covers open connections, needs no quorum, and applies before the node listens | The administrator copies the file, as with renewed certificates. |

The check is one lookup in a hash set that is usually empty. Clients have no list, so a stolen node key
can still answer a client that connects to that node's address.

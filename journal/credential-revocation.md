# Revoking credentials

A mount keeps its connections for months, so revocation has to reach open connections. The options were
compared by reasoning.

| Option | For | Against |
| --- | --- | --- |
| X.509 revocation list in the TLS handshake | Standard | Open connections stay valid. An expired list refuses everyone. |
| A file of serial numbers on each node | Needs no quorum, and applies before the node listens | The administrator copies the file |
| A list in the replicated tree | One command reaches all nodes | Needs a quorum. A node that was away lacks entries until it has caught up. |

The first release had only the file. With one node of seven lacking it, a revoked mount moved to that node and kept
writing, while `status` said Healthy. So **the tree holds the list, and the file remains** for a cluster without a
quorum. Both feed one set in `Network`, which the RPC layer checks for each request and response.

A node reads the list through its query executor, so a cache needs no code of its own. It reads again only when the
feed shows a change of the list, or has a gap. A timer alone would leave a hole: a returning node admits a request,
the request waits until the node has caught up, and is answered before the timer fires. So queries and mutations
check once more when they run.

Reads of chunks, of the feed and of records at first relied on the timer, and were open on such a node until it had caught up.
Now each of their responses passes the same check, and a node sends none before it has caught up once since its start. Masters are
exempt, since they catch up from each other, and so are offline reads, which need no quorum by design. The price is that a master
that restarts without a quorum gives no chunks to the read nodes.

The command first slept for 1.5 s after the commit, to outlast the timers. It now sends each node a query for the
revocation's txid. That query passes the same check, so its answer proves that the node refuses the credential.

## Ending connections

Certificates were checked only in the handshake, so a mount outlived its own. `SocketTable` now shuts down each socket
whose certificate has expired or been revoked, in both directions and on clients too. A revoked peer keeps its
socket for another half second, because a bare disconnection would tell its user that the outcome is unknown.

Ending connections at expiry without a reload would have forced a remount, and with it the end of every running job.
So `Network` polls its credential directory. It keeps open connections until their own certificate expires.

## Two authorities

Adding both certificates of `ca.pem` to the store is not enough. `init` gives every authority one name and no key
identifier, and OpenSSL selects an issuer by those, before it checks a signature. With more than one authority
the store therefore selects by signature.

## Known costs

Clients have [only the file](bugs/clients-accept-revoked-node.md), so a stolen node key can still answer a client that lacks it.

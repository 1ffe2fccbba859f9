# Clients accepted a revoked node (K43)

- **Found by** a review of the journal and the docs.
- **Symptom.** Whoever had a revoked node's key could answer any client that connected to that node's address.
- **Cause.** Only `serve` read the file `revoked`, and `credential revoke` wrote it only for nodes.
- **Fix.** `TlsNetwork` reads it from its credential directory in every process, at the start and every 2 s, and refuses a revoked server before it
  sends a request. `credential revoke` and `credential issue` write it for clients too.
- **Cost.** One more failed `open` every 2 s in a client without the file.
- **Test.** `test_connections.py::test_clients_refuse_a_revoked_node`.
- **Open.** The administrator must copy the file to the clients. A list from the cluster would not protect a client whose first connection is to the
  impostor.

# One credential could take all client connections of a node (K46)

- **Found by** a review of the journal and the docs.
- **Symptom.** After a read-only credential had filled each master's limit, no other client could mount.
- **Cause.** `SocketTable` had one limit for all ordinary clients, and refused whoever came last.
- **Fix.** At the limit, a client takes the newest connection of the credential that has the most, if that has at least two more than its own. A fixed
  share would not suit a farm with one credential.
- **Cost.** The evicted client reconnects, perhaps to another node.
- **Test.** `test_connections.py::test_one_credential_cannot_take_all_connections`.
- **Open.** Any credential can still [pin deleted data and fill the snapshot slots](../pins.md#known-costs). A share of those needs a count for each
  credential in the replicated state, which was not attempted. Without an admin credential a pin lasts a minute, but it can be renewed.
  `test_reader_pins_deleted_data.py` shows one such pin, and is expected to fail.

# Reusing a removed node's address broke mounts and `init` (3.31)

Found by an independent tester (a model) of the quorum and its membership.

**Symptom.** Running mounts failed with `EACCES` once other nodes had three removed masters' addresses. Every later
`init` refused its own registry.

**Cause.** A certificate with another name counted as a rejection of the client, and three ended a call. The registry
keeps removed nodes, but was read with the check for unique addresses.

**Fix.** Such a node is `unreachable`. The registry may repeat an address, and a new ID follows the highest one.

**Cost.** A client whose configuration has only wrong names fails at its timeout instead of at once.

**Test.** `test_reused_address_breaks_mounts.py`, `test_reused_address_breaks_init.py` in `tests/system/regressions`.

# Nobody could connect while the first name server was down (3.18)

Found by an independent tester (a model) of the source code.

**Symptom.** Each lookup succeeded after 5 s, yet large writes failed, commands failed, and a restarted master never
served.

**Cause.** The lookup counted toward the 3 s of a connection attempt, and a late result was discarded.

**Fix.** `TlsNetwork` runs one lookup for each name and keeps its last success, which an attempt uses after 100 ms.
Administrative commands, which do not retry, wait for their lookups first.

**Cost.** With a slow name server, one attempt may go to a node's previous address.

**Test.** `test_dead_primary_name_server.py` in `tests/system/regressions`.

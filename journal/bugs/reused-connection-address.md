# A simulated run did not replay exactly

**Symptom.** `RandomRun.ReplaysExactly` failed now and then. Seed 7 took another course in 1 of 4 and in 1 of 8 runs that followed other seeds in the
same process, and in none of 12 that ran alone.

**Cause.** Three services keyed their state by the address of a connection's `PeerIdentity`, and kept it after the connection had closed. When the
allocator gave that address to the client's next connection, the client's old subscription continued, and otherwise it was dropped. A dump of all frames
showed that response as the first difference. The admission queue and the count of a read node's clients had the same kind of key.

**Fix.** The server numbers its connections, and the number is the key.

**Wrong guess.** The count of clients was new, so it was the first suspect. With a constant in its place the runs still differed.

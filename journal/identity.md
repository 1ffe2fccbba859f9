# Who a node is

## The problem

Release 0.1.0 believed a certificate's name. Four ordinary mistakes of an operator then lost data, with `status` Healthy throughout:

- A suspended master was replaced and later resumed. It voted and acknowledged beside its replacement, and both sides of a split committed.
- Three masters were reinstalled with their bootstrap tokens. The survivors took their own trees for a fork, and replaced them by the empty one.
- A slave on the directory of an earlier cluster reported complete data with no chunk, since the names of embedded chunks repeat between volumes.
- A start on an empty mount point overwrote the runtime counter, and made the real disk stale for good.

The earlier argument that votes need no incarnation ([election.md](election.md)) covers a vote that was forgotten. It assumed that the
process that cast it had ended.

## One check

Every frame carries the sender's volume and incarnation, and `ProcessIdentity::check_sender` sees every frame.

| Option | Why not |
| --- | --- |
| Check in each protocol | Consensus, chunks, resync, feeds, caches and clients are six places. Chunk acknowledgements already had a check, which failed: the responder read its incarnation from the membership, so the old process claimed the new number |
| Check in the handshake | Both values change during a connection: a new volume gets its ID at its first commit, and a rebooted master a new incarnation. Each change would close all connections |
| Put the volume in the certificates | A reinstall reuses them, which is the failure |

The stamp adds about 13 bytes to a frame. Its cost in throughput was not measured.

## The master that has not heard

A master refuses an incarnation once its own log holds a later one, committed or not. Of five masters, one may lack that entry. But the
replacement counts only after a quorum of the others has the entry, so any quorum with the old process also has a master that holds it.
That master refuses the old process, refuses its vote to a candidate whose log lacks the entry, and answers a read barrier with a
position that makes the reader apply the entry and start its round again.

The first model left out that the old process also checks itself. Spin found a counterexample within 200,000 states: the old process
receives the entry, campaigns with it, and counts its own vote. The code had that check, but the argument above had not needed it.
Extending the model also showed that it had never called `finish_recovery`, so no rebooted master had ever become verified in it.
With that step, all earlier runs still pass.

## What a superseded process does

It becomes stale. Exiting would only make systemd restart it, and an uncommitted entry is too little evidence to discard anything.

If it then asked for a new incarnation like any stale master, two machines could take the name from each other in turn. If it never did,
an old disk could not return after its replacement died. So it asks only if it has not served since it started, and a peer ignores any
second process while the first answers its probes. A process that has served also keeps its old number. Otherwise its answer would count
as the known loss in the [quorum rule](log-recovery.md), and vouch for an unverified disk that was in fact restored.

A master may crash after it obtained an incarnation and before it stored it. Its next start must not take that for another disk's, or two
power cuts in a row could make a majority stale. Hence the claim ID, which is durable before the request.

## Where a volume's ID comes from

The sequencer draws it for the first entry. An ID in the bootstrap token would be reused with the token. Two candidates may each create a
first entry, so a master is bound only by a commit, or by a frame from a master that is bound. A bootstrapped master that hears of a volume
before it holds that entry becomes stale, because it cannot be told from a reinstalled one. The random fault test showed the price at
seed 7: one master that missed the start and two wiped disks are three losses. The test now counts such a master as damaged.

Read nodes and clients adopt only a volume that a quorum serves. Otherwise a client that prefers a foreign slave would refuse the masters.

The data of release 0.1.0 has no ID, and must match the ID that its own volume gets later but not that of a new cluster. One bit of the ID
says which kind it is.

## One volume, two histories

The ID does not help when all masters are restored from backups. A slave with newer changes saw a wrong digest, and repaired it. A digest
cannot tell damage from another history. Terms cannot either, since the restored masters use the same numbers again, and the commit history
in the log has gaps after a resync. So apply stores the position of each term's first entry, whose hash covers all before it, and a resync
uses only sources that agree on it. That costs one small record per takeover, and one more round trip per pass.

Asking after the target was chosen delayed the request to pin it, and one source then served only 1.1 MiB of a resync under load, where the
test requires 5 MiB from each. The question now comes first.

Clients and caches [compare the same positions](bugs/restored-masters.md) on each connection.

## The runtime counter and disk versions

A stale log no longer stores the counter. That leaves the empty mount point with a bootstrap token, which is verified at first. So a new log
starts at a random 63-bit sequence, and a distant counter counts as absent. That keeps the counter's format, and errs only toward `unverified`.

Peers store each other's disk versions with every superblock, and 250 ms after a peer becomes unreachable; at once, the write would
precede the term's write of a takeover. That alone failed a system test, whose rolling restart of four peers was over before any had saved
the version. Saving every change would make idle masters write in turn without end, so heartbeats carry all the versions instead. They record only verified disks that hold a commit, or the random sequence of a temporary
directory would make the real disk look old. The price: masters that are all restored from backups of different ages expose each other, and a
stale majority does not start.

systemd cannot read `node.toml`, and a drop-in from `init` would not reach existing deployments. A generator adds `RequiresMountsFor`.

# Log store and recovery

## One quorum rule

The first plan gave elections among rebooted masters a larger quorum, and catching up a protocol of its own. Both
became one rule for votes, acknowledgements and read barriers: subtract as many unverified masters as could
have been restored, and require that a majority remains.

To catch up, a master requests an incarnation that names its process's random run ID. Seeing that entry
committed proves that a quorum was live after the start, and gives the term and the target. A power cut of the
whole cluster takes the same path.

With the first plan's formula, a power cut that also destroyed one disk blocked the cluster until an operator ran
`trust-disk`, although every master answered. That ended 30% of 500 whole-cluster simulations. The first response
was to let the test play the operator, which hid a real weakness. Now a voter that answers with a stale disk
counts as one of the possible losses: a quorum is `majority + min(unverified, f - stale)` masters that are not
stale. The stale master adds nothing to that count, and its answer matters only when all voters answer.

The answer must belong to the same election, entry or round. Taking it from heartbeats would be simpler, but a
paused master could then count a peer that has since recovered, while another disk has been restored. The rule
assumes that at most `f` masters lose their disks while one election, commit or round is open. A stale master
acknowledges only what it holds, so after such a power cut the cluster waits for its tree resync, though not for
its chunks; `trust-disk` on the others avoids that wait.

## The runtime counter

"The disk has reached the counter" is too weak. Reboot, start from an old image, then swap in a newer image that
is still outdated: it is ahead of the counter. So the disk must equal the counter or exceed it by one, and the
write sequence jumps by a random amount at each start that is not verified.

One write is in flight at a time. Only the newest can then be torn, and an intact later header proves damage.
After a reboot there is no counter, so damage to the last batch looks like a torn tail; the master is then
unverified, which already allows for an older copy.

## Resync

A master that is behind the log spools new entries in memory while it resyncs, and neither writes nor
acknowledges them. Acknowledging would be faster, but would count a copy that cannot be applied if the source
is lost.

The first version discarded the local log when a resync began. That lost one of possibly only three copies of the
file data embedded in entries that the master had acknowledged and not applied. Masters now keep the last
committed txid of 128 terms, and a master applies every local entry that this history proves before it resyncs.

## What the random fault test found

| Seed | Finding | Fix |
| --- | --- | --- |
| 649 | Two crashes in a row, each between a write and the counter update, made an intact disk stale | Recovery stores the counter before it writes |
| 1568 | A master served before its verified state was durable, so a crash made it stale again after the next disk had been replaced | It serves only once that state is durable |
| 5132 | The test's operator judged by an outdated membership | The test uses the newest |

Seeds do not reproduce across versions. None of these lost data; each blocked progress. After the fixes,
seeds 1 to 10,200 passed, with 60 faults each; seeds 1 to 2,000 passed again with the final quorum rule and no operator.

Bugs planted in the production code, with the first seed that failed: acknowledging before the write (11), a
quorum of two (1), no read barrier (1), a stale disk that counts (1), an unverified disk that counts (10). The last
survived 100 seeds until the test gained a fault that commits with a bare majority and then damages the only
holder that the others can reach.

## What the whole-cluster simulation found

| Seeds | Finding | Fix |
| --- | --- | --- |
| 144 | A transient read error at start passed for damage and made a third master stale | Ring reads are retried, and an unreadable superblock fails the start |
| 222, 264, 306 | A read reported a lost chunk while its holders were down or had not replayed their logs | The client retries until its timeout, and reports a timeout |
| 1159, 1496, 2331 | A scrub reported a lost chunk or an unconfirmed digest while peers were reconnecting | It retries |
| 2141, 2597 | A damaged slave, one transaction ahead, was always chosen as the resync source, and its txid stayed the minimum | Damaged nodes rank last, and an abandoned target is forgotten |

After these fixes seeds 0 to 3,999 passed, with no operator.

## The model

Three masters with two entries and one lost disk passed 8 million states without finishing. Storing each
message at its sender, so that no state names a master by index, and sorting the masters after each step, with
a bound on campaigns instead of terms, brought
that to under 4 million. The model found no counterexample to the rules. The largest complete run had three masters, two
entries and two disks lost one after the other (29 million states).

# Keeping the lease cache right under the client's own mutations

## Problem

The cluster recalls a lease before another session changes what it covers, but not before the holder
does. The holder's threads rename, chmod and look up concurrently, responses from different masters
arrive in any order, and a cancelled or timed-out mutation may still run later.

## Options

None of the rejected options was built, and the gain of leases through a mount is not measured here.

- Update the cache from each mutation's result. Wrong between the commit and the response, and
  impossible when the outcome is unknown.
- Drop all leases on each own rename. Right, but programs that write a temporary file and rename it
  would never keep a lease.
- Chosen: invalidate the affected name or inode before sending, and trust a grant only if no own
  mutation of the same hash slot overlapped its request. Releasing a lease counts as such a mutation,
  which settles the race between a recall and a late grant. After an unknown outcome, a grant is
  trusted only if its request carried a sequence floor above that mutation: from then on the
  cluster drops every copy of it.

For directories that the session created, the first version kept no names, only a 2 MiB Bloom filter
for the negative answer that precedes each create. [Leases on files](lease-scope.md) replaced it. They
do store results, but answer nothing while a mutation of the slot is in flight, and an unknown outcome
distrusts every lease.

Only a writable lagging client has leases, on the directories that it creates. It uses one only once its view has reached the txid of the grant. The leased facts
hold at every txid from there to the present, so the answer fits its view without waiting for its cache.

# Claims and windows

**Writable lagging mounts use this for the lookups of their changes. Strict mounts still use leases.** [What remains](#what-remains) lists the parts of the design that only they need.

## Problem

With barriers at the read nodes, a strict query no longer reaches a master. Two costs still grow with the number of mounts:

- An answer is cached only under a lease, which the masters commit, renew and recall. An open file outside a leased tree costs two commits.
- Without a lease, each upcall waits for a barrier. A path of ten components sends about twenty, in sequence.

So readers should leave no state at the masters, and everything that nobody is changing should be cacheable. A writer first *claims* an inode, and waits until
no mount can answer from a version without that claim. A mount trusts its view for a short *window* after its node's barrier.

## What a claim covers

A claim covers one inode, or one aligned block of 64 inode numbers. Directories and sessions already reserve numbers in runs of 64 or more, so a block holds files that
were created together. The claim of an inode overrides that of its block. Claims are records in a key space of their own, which every read node holds whole.

| Option | Result |
| --- | --- |
| Claims on directories and subtrees, in the inode | A mount must watch all ancestors of an entry, and a confined mount those above its root. A rename moves a file under another claim, which needs a rule and a wait of its own. Hard links and entries below level 64 are never cacheable |
| A domain that each inode inherits at its creation | No ancestors, but a new field in each inode. Released data has none, and one import makes the whole volume one domain |
| Ranges of inode numbers | Chosen. A rename or a link changes no coverage, old data needs no migration, and apply checks the one function that stores an inode. A block can cover unrelated files, whose readers then take barriers until its release |

| Scope | Allows changes of |
| --- | --- |
| `contents` | A file's data, xattrs, size and times. A directory's entries, xattrs, link count and times |
| `all` | Also the mode, owner and access ACL, and each name of the inode |

A name belongs to the inode that it leads to: removing, replacing or moving it needs `all` on that inode, and `contents` on the directory. So a path through a busy directory stays
cached, and so do its existing files. Only absent names, listings and the directory's own `stat` take a barrier.

## Writers

1. Apply rolls back a command that stores an inode without a ready claim of its session, or a shared one, and writes the claims instead. A new inode gets its claim ready at once: that of its
   block if it is the block's first inode, and otherwise its own. That needs aligned reservations.
2. The master that took the request holds it until the claim is ready, and proposes it again with a `ready_txid`. The sequencer has no part in this, so a takeover restarts no wait.
3. A txid is ready once each *registered* node has confirmed it, or has had its longest window since this master learned of that txid.

While no node is registered, apply skips all this. So a cluster pays for claims only while a mount uses windows.

Taking, sharing or widening a claim gives it a new txid. So does the release of an inode's claim to the claim of its block. A session that claims again within a second claims the block, and then twice
as many unclaimed neighbors each time, so that `rm -rf` waits a few times. A second writer shares the claim. The sequencer releases claims in batches, 2 s after their last use.

## Read nodes

- Each process of a node grants windows only while its applied state shows it as registered, with its longest window. The sequencer *retires* a silent or idle one, and deletes its record one full wait later.
- An update carries the txid of the node's last barrier, and what remains of the window since that round began. The mount counts from when it sent its request.
- A change of a claim *concerns* each subscriber that watches a covered inode, and the former owner, even if the claim was only released.
- A node confirms a txid once it has applied it, and each subscriber that an earlier change concerns has acknowledged that, or has no window left. The waiting master asks each node, in rounds that its requests share. Sending watermarks with the barrier requests and the masters' heartbeats would take fewer packets, but one more hop and a heartbeat's delay.
- A node that has dropped a subscription confirms nothing until its window has ended, and a restarted one cannot confirm for its former process.

## Mounts

- An entry is *stable* if its watch is confirmed in the subscription that granted the window and shows no foreign claim, or if it is the result of an own change whose claim the mount still has. A watch that is carried over to a new node does not count.
- A strict call answers from stable entries while the window is open. Otherwise it takes a barrier, as it does today. So does any call about an inode with an own change in flight.
- The fence follows the window. The mount lowers it, and acknowledges an update, only while everything in its kernel is stable or leased.
- Contents and position leases remain for files that are open under a foreign claim, and for writable mappings.

## The model

`model/claims.pml` has one inode with nested claims, a mount with its kernel and own changes, other writers, and two nodes that lag, restart, register and retire.

| Transactions | Nodes | Own changes | Result |
| --- | --- | --- | --- |
| 3 | 1 | yes | No error in 11 million states |
| 2 | 2, the second registers | no | No error in 4 million |
| 2 | 2, the second retires | no | No error in 6 million |

It fails with each of 12 planted bugs, one for each rule above that it has. It uses hash compaction, and a window and an allowance of one tick each. It omits consensus, the two scopes, creation,
clock drift, the round of a barrier, leases and liveness. With windows of two ticks and all features at once, it did not finish in four minutes.

## Measurements

Three masters, a cache and a slave, with 763 files below a path of six directories. One run of unprofiled builds with and without this change, at a load average of about 100, so
only the counts are reliable. During the strict mount's jobs, a writable lagging mount kept using windows.

| Job | Queries before | Queries after | Waits for claims | Commits before; after | Seconds before; after |
| --- | --- | --- | --- | --- | --- |
| Writable lagging: `cp -r` | 6,569 | 801 | 2 | 1,627; 1,624 | 8.3; 6.0 |
| Writable lagging: 500 creates by full path | 4,002 | 504 | 0 | 1,054; 1,042 | 5.4; 3.7 |
| Writable lagging: 200 scattered appends | 1,859 | 417 | 12 | 210; 227 | 1.8; 1.1 |
| Writable lagging: `rm -rf` | 1,504 | 5 | 17 | 1,396; 1,404 | 4.5; 2.6 |
| Strict: `cp -r` | 205 | 36 | 1 | 1,602; 1,592 | 3.8; 3.0 |
| Strict: 200 scattered appends | 191 | 135 | 9 | 213; 225 | 0.9; 0.9 |
| Strict: `rm -rf` | 76 | 5 | 12 | 802; 819 | 1.5; 1.5 |

The mount's own leases now answer these lookups too, which they did not before. Without that, `cp -r` sent 1,822 queries. The rest is one for each new file, since a mount's claims count as foreign even
to itself. Edits that are scattered over a large tree would wait for a claim each; this tree is too small to show that.

**A wrong guess:** blocks were first claimed with the scope `all`, whatever the change. The blocks beside an edited file hold the directories above it, so the 200 appends sent 1,770 queries.

The simulator catches each of three planted bugs in at least 6 of 16 seeds.

## What remains

- Strict mounts become views, and the fence follows the window. A full wait must then include the fence's allowance.
- A mount trusts its own claims, and its own results. Today it treats every claim as foreign, so no former owner is asked.
- Masters grant windows, for clusters without read nodes, and a window's length follows the link.
- The client's directory leases are then deleted, after a comparison at full size.

# Claims and windows

**This is a design, checked in a model. The product does not have it yet.**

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
| `contents` | A file's data, size and times. A directory's entries, size, link count and times |
| `all` | Also the mode, owner, ACL and xattrs, and each name of the inode |

A name belongs to the inode that it leads to: removing, replacing or moving it needs `all` on that inode, and `contents` on the directory. So a path through a busy directory stays
cached, and so do its existing files. Only absent names, listings and the directory's own `stat` take a barrier.

## Writers

1. Apply rolls back a command that stores an inode without a ready claim of its session, or a shared one, and writes the claims instead. A new inode gets its claim ready at once: that of its
   block if it is the block's first inode, and otherwise its own. That needs aligned reservations.
2. The master that took the request holds it until the claim is ready, and proposes it again with a `ready_txid`. Apply raises a watermark in `Volume` to that txid. The sequencer has no part in this, so a takeover restarts no wait.
3. A txid is ready once each *registered* node has confirmed it, or has had its longest window and the fence's allowance since this master applied that txid.

Taking, sharing or widening a claim gives it a new txid. So does the release of an inode's claim to the claim of its block. A session that claims again within a second claims the block, and then twice
as many unclaimed neighbors each time, so that `rm -rf` waits a few times. A second writer takes an idle claim, and shares a busy one. The sequencer releases idle claims in batches, after a time that doubles whenever the same session returns.

## Read nodes

- A node, or a master that serves views, grants windows only while its applied state shows it as registered, with its longest window. A silent node is *retired*, and its record is deleted one full wait later.
- An update carries the txid of the node's last barrier, and what remains of the window since that round began. The mount counts from when it sent its request.
- A change of a claim *concerns* each subscriber that watches a covered inode, and the former owner, even if the claim was only released.
- A node confirms a txid once it has applied it, and each subscriber that an earlier change concerns has acknowledged that, or has no window left. The confirmation is a watermark, and travels with the barrier requests and the masters' heartbeats.
- A node that has restarted or dropped a subscription confirms nothing until those windows have ended.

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

## Expected costs, not measured

- The first change of a cold inode takes one more commit and one round of confirmations. A job that edits scattered files pays that for each, so it may be up to twice as slow as on 0.3.0. That must be measured against leases before they are deleted.
- A paused mount that watches a claimed inode holds its node's watermark, and so all new claims, for up to one window and the allowance.
- Files that another host has changed in the last seconds take a barrier for each call.

## Order of work

| Step | Where | Needs |
| --- | --- | --- |
| Records, the check in apply, aligned reservations, release | `fs` | |
| The held request, registration, watermarks in heartbeats | `node`, `consensus` | The records |
| The table of claims, concerned subscribers, windows and confirmations | `node` | The records |
| Stability in `View`, for the strict calls of writable lagging mounts | `client/view` | The messages |
| Strict mounts become views; the fence follows the window | `client`, `mount` | All of these |
| Delete the directory leases of the client. The masters keep recalling those of 0.3.0 mounts | `client/leases` | The measurement |

# Claims and windows

**Strict mounts use this if they name a read node, or have one to four of them. So do writable lagging mounts, for the lookups of their changes. The others still use
directory leases.** [The comparison](#windows-against-leases-at-full-size) and [What remains](#what-remains) say why.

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

Taking, sharing or widening a claim gives it a new txid. So does the release of an inode's claim to the claim of its block. A session that claims again within a second, near one of its claims, claims the block, and then twice
as many unclaimed neighbors each time, so that `rm -rf` waits a few times. A second writer shares the claim, or takes it if that has been idle for 1 s.

A claim is released after a minute without use, or after 1 s if it has made a call of another mount wait. Two rules keep wide claims from hurting readers:

- The data and permissions of a renamed file need a third scope, `renamed_file`. So a build cache's entries are opened and read without a lease while their writer still has their block.
- A directory gets a `contents` claim of its own when a second writer adds a name, or when its new files lie outside its block. Otherwise the `all` of its creation would stay in use for as long as it grows.

## Read nodes

- Each process of a node grants windows only while its applied state shows it as registered, with its longest window. The sequencer *retires* a silent or idle one, and deletes its record one full wait later.
- An update carries the txid of the node's last barrier, and what remains of the window since that round began. The mount counts from when it sent its request.
- A change of a claim *concerns* each subscriber that watches a covered inode, and the former owner. Nobody waits for the acknowledgement of a release, until the owner's inodes are claimed again.
- A window lasts 120 ms plus the client's margin, which is the fence's 150 ms on a mount. So a full wait, 284 ms, includes the allowance, and the daemon itself can use the whole window. The 120 ms double
  while they are less than four times the shortest recent round trip and barrier. The registration has a version, so that a delayed one cannot shorten the writers' wait.
- Masters grant windows too, to the mounts whose read nodes have failed.
- A node confirms a txid once it has applied it, and each subscriber that an earlier change concerns has acknowledged that, or has no window left. The waiting master asks each node, in rounds that its requests share. Sending watermarks with the barrier requests and the masters' heartbeats would take fewer packets, but one more hop and a heartbeat's delay.
- A node that has dropped a subscription confirms nothing until its window has ended, and a restarted one cannot confirm for its former process.

## Mounts

- An entry is *stable* if its watch is confirmed in the subscription that granted the window and shows no foreign claim, or if it is the result of an own change whose claim the mount still has. A watch that is carried over to a new node does not count.
- A strict call answers from stable entries while the window is open. If only an update is missing, it waits for that. Otherwise it takes a barrier. So does a call about an own-claimed inode that an own change in flight may affect.
- A result lists what it changed under own claims, with each directory's previous change time and its added and removed entries. So the cached names follow without the feed, and a gap is noticed.
- The fence follows the window, which is renewed for as long as a file is open. A read-only handle needs no lease. If its file is claimed or changes, the mount takes the lease first and acknowledges afterwards.
- Contents leases remain for files that are open for reading and writing or under a foreign claim, and on mounts without a fence. Position leases remain too.

## The first run of strict mounts at full size

It was overloaded: `studio` completed 36,000 of 50,000 ops/s, with an unprofiled build and on machines that lost up to half of their cores. The counts showed four mistakes:

| Count per second | Cause | Change |
| --- | --- | --- |
| 81,000 queries for about 25,000 reads | A call waited only 25 ms for an update, and then sent a query for each component. So slow replies caused more work | Calls wait for the update unless the node has failed or grants no window |
| 48,000 updates for 9,000 windows | Each cold lookup needed an update for its watch, and then a new poll. A short window was renewed after 10 ms | A lookup watches its answer. Renewals are at least 40 ms apart |
| 69,000 updates for 10,600 deletions | Each change of a watched inode ended the poll | Only an awaited claim ends a strict mount's poll |
| 1,100 to 1,700 waits for claims, about one for each new directory | From reading: any watch made a node ask for the release, also that of a prefetch in a shared parent | Only a call that had to wait does, and nothing is prefetched in a claimed directory |

These changes were made together, so their separate gains are unknown.

Two more faults were found afterwards. Escalation did not consider where the changes were, so 400 scattered changes wrote over 1,200 claims. And a claim that began and was shared in one transaction
was never reported to its creator, which kept answering from its own version. The second writer now takes such a claim only in a later transaction.

An open file whose version was not cached lost its watch with each change, and then waited for a new one forever. That was first blamed on mounts without a fence, where it showed as a hang.

## Windows against leases at full size

One binary with the first four changes, the same 1,800 mounts and 40 read nodes, and one or two runs of each. The histories were not verified.

| `studio` at 50,000 ops/s | Windows | Leases |
| --- | --- | --- |
| p99 of reads; mutations, on the median machine | 236 to 279; 55 to 199 ms | 68; 84 ms |
| With faults: completed ops/s | 33,700 | 43,600 |
| With faults: slowest call on 90% of the machines | 22 to 29 s | 7 to 13 s |
| Failed calls | `EIO` from `open`, five of them without a fault, and 87 `EPERM` | None |

So a mount that names no node uses windows only with at most four read nodes. The limit between 2 and 40 nodes was not measured. An `open` that gets no window within a second now takes a lease.

## The model

`model/claims.pml` has one inode with nested claims, a mount with its kernel and own changes, other writers, and two nodes that lag, restart, register and retire.

| Transactions | Nodes | Own changes | Result |
| --- | --- | --- | --- |
| 3 | 1 | yes | No error in 11 million states |
| 2 | 2, the second registers | no | No error in 4 million |
| 2 | 2, the second retires | no | No error in 6 million |

It fails with each of 13 planted bugs, one for each rule above that it has. It uses hash compaction, and a window and an allowance of one tick each. It omits consensus, the two scopes, creation,
clock drift, changing lengths, the round of a barrier, leases and liveness. With windows of two ticks and all features at once, it did not finish in four minutes.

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

- **Mounts that read from the masters keep their directory leases, so the client has two cache protocols.** A trial that deleted the leases was not kept. With masters as the only window nodes, the loss of one makes each first change
  wait a whole window: a call took 288 ms in a simulated test that allows 150, and up to 531 ms after a restart of all masters, where 300 are allowed. The comparison at full size did not justify the deletion either.
- Each wait for a claim lasts until the slowest of all registered nodes has answered.
- A mount without a fence takes leases for its open files. It would need windows of 620 ms, which each writer would wait for when their node fails.
- Each holder of a contents lease still confirms each change by a commit.

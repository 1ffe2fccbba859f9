# Confining a credential to a directory

## Problem

Any read-write credential could read and delete every project, since a client may claim any uid but 0 and requests name files by inode number.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| What the certificate names | An inode number is cheaper to check and follows a rename. But `credential issue` works offline, and a restored backup has other numbers | The path. Each request resolves it, through the path cache on masters and slaves |
| How a node knows that an inode is inside | A project number in each inode needs a migration, and a rename between projects would rewrite a whole tree | A walk up the parents, for confined callers only. A file with several links is inside if one of them is |
| Which paths a client uses | Translating inode 1 in every message would hide the confinement from the client. But fingerprints cover the inode number, and `cp` recognizes its own files by `st_ino` | Those of the volume. The ancestors resolve, and show nothing but their number |
| A uid outside the range | A refusal would also refuse the daemon's own requests, which it sends as root | `nobody`, as for root |
| A file that is moved out while open | The open sets of sessions could keep it reachable, but a modified client would report every file as open | `ESTALE` |

**An open file can outlive its directory.** A directory that was removed is reclaimed although an orphan still names it as its parent, and then the walk ends nowhere. The opener's record
would prove the access, but caches and subscriptions have no sessions. Saving the ancestors when the orphan is first found open is too late, since its directory may precede it in the queue. So they are saved
at the unlink if the file has an opener, and otherwise when a confined session reports it. The session's watermark keeps the directories until then. That costs every last unlink one more lookup, and so does its reclamation.

## Failing closed

| New thing | Until somebody decides |
| --- | --- |
| A message type | `kAllRoles` admits no confined credential. The route must say `kAllCredentials` |
| An operation or a precondition | It does not compile: `confinement_checks.h` has no default |
| A query | It is refused, unless `ConfinedQuery` lists it |
| A `Location` | `resolve_location` and `resolve_name` check it |

A new `InodeId` field of an existing request is not caught, so it needs a review.

## Subscriptions

A watch is checked when it is added, and each changed inode again before the response, which also covers the children of a directory that has moved out. The node reports such an inode as absent, and ends the watch once the client
has acknowledged that. Ending it at once would lose the change if the response were superseded. The list of all changed inodes is withheld, so after a failover a confined mount keeps only the watches that are in use.
Claims cover inode numbers, so a confined mount needs no watch above its root.

## The mount

The kernel calls the root node 1, and every other live node has its inode number. Few places convert between the two: the notifications, the barriers' list of requests, and the check of the mount point.
The working directories' paths start at the mount's root, whose own position is not leased.

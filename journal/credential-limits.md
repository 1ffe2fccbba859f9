# Descriptors on a credential that forbids root

## Problem

POSIX checks permission at `open`, and `open` is not a transaction here. So reads and writes carried the flag
`is_open`, and the server skipped its check. Any credential could read and write root's 0600 files by inode number.
`SeekExtent`, `TestLock`, `SetLock` and `AcquireLease` checked nothing at all.

A client can claim any uid but 0, so checking the claimed user protects nothing. The limit that can be enforced
is that of the credential: the access that *some* user other than root has, or can give itself. For a file that root
does not own, that is everything, and the check is one comparison.

That leaves one hard case: root takes a file away, by `chmod`, `chown` or `setfacl`, while a descriptor is open.

## Options

| Option | Result |
| --- | --- |
| Check the current permissions only, as NFS does | The descriptor breaks |
| A signed token from each `open` | Most opens never reach a server, because leases answer them. Every cache would need the key, and a token never expires |
| Allow every session that is older than the change | Mounts live for months, so `touch; chmod 600; write` would protect nothing |
| Use the open sets that sessions already report | Chosen |

The change stores its txid in the inode, separately for reading and writing, and only if it lowers the credential's
limit. A session's watermark already says that every open that it has not reported is at or after a txid. When it
reports one, the previous watermark goes into the opener record. A request is served if that txid is not after the change.
A client that lies about its opens, or holds its watermark back, gains only what it could have opened honestly.

Sessions do not report open directories, so those use the third option; it reveals only names. Caches do not follow
session records, and forward a request that they would deny.

## The other claims

| Claim | Decision |
| --- | --- |
| Capabilities, and "my kernel has checked this" | Dropped or limited by squashing |
| A session in a query or in `WaitForRecalls` | It must belong to the credential |
| A caller that a cache forwards | Already squashed, and marked so. Read nodes can fetch every record anyway |
| `is_leased`, `ConfirmContents` | They can only make the client's own reads stale, which a slave offers anyway |
| `CheckConfirmations` | It only makes holders confirm a committed txid |
| Opened inodes in `RenewSession` | They grant no access, but they can keep a deleted file's space |
| A chunk read | It needs the chunk's 64-bit checksum, which only a permitted `ReadFile` returns |

## Rejected: checking the path of an inode

A 0644 file in root's 0700 directory can still be read by its number. Closing that needs a walk of the ancestors on
every request, a choice among hard links, and a history for renames and for working directories, which no session
reports. NFS made `subtree_check` optional and then turned it off by default. docs/permissions.md states the limit.

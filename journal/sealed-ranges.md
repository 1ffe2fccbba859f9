# Serving only the bytes that a file refers to

## Problem

A chunk read needs only the chunk's checksum, and returns whole blocks of 64 KiB with a header from which that checksum follows. So whoever could read one byte of a chunk could read all of it: the rest of
a clone's source, or what a truncation had removed. Matching makes such sharing common, also between projects.

## Options

| Option | Result |
| --- | --- |
| The request names a file and an offset, and the node checks the extent | A query for each chunk read, in the reader's view. Mounts of 0.3.0 send no such proof, and a modified client would pose as one |
| A signature beside the checksum | The same: the checksum alone must keep working for old mounts |
| Send the bytes of every partial extent in the answer | No new message. But those files lose read-ahead and the client's caches, and most credentials are squashed. Kept for mounts of 0.3.0 |
| Withhold the checksum, and send it encrypted with the bounds | Chosen. Any node can open a seal without a lookup, and whole chunks take the old path |

The key is a record that the command which raises the semantics version brings along, so it exists exactly when no old node can serve. It comes from the kernel: the runtime's generator can be inverted from one output.

## Costs

- The node verifies and decodes a sealed range, and sends it uncompressed with new checksums. So for these ranges the writer's checksums end at the node, and compressible data takes more bytes on the last link.
- A client's caches must still hit when a new build refers to a part of a chunk that the old build had whole. The sealed reference therefore has a hash of the true one. A client that finds the chunk in a cache has the
  checksum anyway, and uses it. The disk cache stores other sealed bytes by block, so that a narrower extent of the next build hits too.
- The digest of `DigestExtents` covered the checksums with a hash that is not one-way. It now omits them.

# One cache for strict and lagging clients

## Problem

A lagging client kept names and attributes in `InodeCache`, and a lease kept them in `EntryCache`. Each had its own limit, eviction and
record of whether root is squashed. A strict client stored a file's attributes twice once it had read the file, and
65,536 names took 17 MiB whatever `memory_limit` said.

## Options

None of the rejected options was built.

| Option | Result |
| --- | --- |
| Bind leased names to a version of the directory, as watched names are | Each own create makes a new version, and the result does not carry the directory's attributes. The directory would lose its names at each change |
| One table of names for each directory, which a lease takes over | A writable lagging client has both a lease and a watch on its directories. The lease covers no subdirectory, hard link or sparse file, so each lookup of those would be a query |
| One version for each inode, marked with who vouches for it, and one table of names for each validator | Chosen |

## Rules

- A validator finds only a version that it was given. On a writable lagging client the lease learns an own change before the view does.
  Storing that version clears the watch's mark, or the old watch would vouch for it.
- When the stream then reports that change, the view removes only its mark and its own names. The leased names stay.
- The cache outlasts sessions, and a session's mutations can outlast the session. So an ended session's `LeaseCache` drops its tables and ignores
  later results. Otherwise a late grant could replace a table of the next session.
- An evicted file leaves its name in the table, so a complete listing still proves absence. An evicted directory ends the coverage of its files.

## Costs

Leased names now compete with extents for an eighth of `memory_limit`. A file is charged about 470 bytes, so the default holds about 70,000
names, and the smallest limit about 4,400. One directory may hold far more than the earlier 16,384. Speed was not measured.

## Not done

A binding lease keeps its directory's attributes and name in `LeaseCache`. Only their permissions stay current, so they are not a version of the
inode, and an eviction would waste a lease that still delays writers.

On a lagging client, any change in a directory still drops its watched names.

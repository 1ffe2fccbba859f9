# `--writeback`

**Problem.** Each `write` is a commit, so a program that writes 100 bytes at a time gets under 0.4 MB/s.

| Option | Result |
| --- | --- |
| The kernel's `writeback_cache` | Not built. It would also save the upcalls, but the kernel then assumes that no other host changes the file, so even close-to-open would not hold |
| One buffer for each file in the daemon | Chosen. Every other request about the file first waits for the buffer, so no operation needs to merge it into an answer |

`dd if=/dev/urandom bs=100 count=2000`, five masters on tmpfs, three runs:

| Mount | Seconds |
| --- | --- |
| Default | 0.508, 0.540, 0.546 |
| `--writeback` | 0.111, 0.095, 0.071 |

The rest is mostly one upcall for each write. A disk makes commits slower and the gain larger. A file
that is written in one piece gains nothing, because `close` waits for the same commit.

An error stays with its descriptor instead of being reported once. Otherwise the `close` of a duplicate,
such as a child process's at exit, would consume it.

## Scattered writes

GNU ld writes a few hundred bytes, seeks, and reads the block around the new offset. SQLite writes pages out of order. Each seek or
read wrote the buffer, so these programs gained nothing. A buffer now holds any set of ranges, and sends them concurrently. A read through
the same descriptor lays them over the stored bytes, so it still shows other hosts' writes.

A link of 40 objects with 50 sections each takes 0.03 s on ext4. It ends before its buffer is due, so its ranges join:

| Version | Seconds | Commits | Queries |
| --- | --- | --- | --- |
| `c021cf0` | 8.7, 3.5, 8.5 | About 3,770 | About 3,740 |
| Any ranges | 0.30, 0.28, 0.53 | 54 to 62 | 4 to 8 |

A larger test links 2,800 objects of 50 sections each into 62 MB, which takes 1.7 s on ext4. No run through a mount finished. The machine was loaded.

| Version | Writes per second | Commits per write | Queries per read |
| --- | --- | --- | --- |
| One consecutive range | 130 | Not counted | Not counted |
| Any ranges, written after 1 s. Chosen | 2,400, 2,400, 2,700 | 0.85 | 0.66 |
| The same, written after 30 s or at 32 MiB | 4,400, 4,600, 4,600 | 0.85 | 0.33 |

The guess was that the ranges would join there too. They do not: ld writes the padding between input sections in later passes,
so when the buffer is due nearly every range has a gap of a few bytes after it, and is a mutation of its own. The gain comes from their concurrency.
**The aim of three times the local time is missed by more than a factor of ten.**

| Next option | Verdict |
| --- | --- |
| The longer delay | Rejected. Other hosts would wait 30 s for the data, and the commits remain |
| Fill the gaps with the stored bytes | Wrong. It could overwrite an acknowledged write of another host |
| A mutation with many ranges, which fills small gaps on the masters | Not built. It would remove most commits and extents. Two upcalls of 16 µs for each of 140,000 sections still take 4.5 s |

`svn checkout` of 200 files makes 7,100 `fcntl` calls, 600 truncations, 600 changes of mode and 400 renames. Locks and changes of metadata
are commits that `--writeback` does not defer. It had made 12,500 commits when it was stopped after 15 s, and takes 0.2 to 0.3 s on ext4.

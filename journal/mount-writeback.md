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

# The pages of programs

## Problem

Each `open` dropped the file's pages, and so does each `mmap` of a handle with direct I/O. Starting an unchanged clang again took 929 major faults, and 20 times the local time.

## Options

| Option | Result |
| --- | --- |
| `FOPEN_KEEP_CACHE` alone | Not enough, because `fuse_file_mmap` drops the pages of a handle with direct I/O |
| No direct I/O for any read-only handle | Rejected. A `read` of cached pages [mixed versions](kernel-cache-owner.md#entries) 949 times in 453,000 |
| No direct I/O for the handles of `execve` and of the dynamic linker | Chosen. The application never reads through them |

Such an open keeps the pages if every READ since the last drop had the file's current change time. `execve` marks its open with a flag. The dynamic linker does not, so the
daemon compares the caller's program counter with its memory map, and only for a file that has current pages. An unknown caller gets direct I/O, as before.
`test_mount_programs.py` starts git with its libraries: the third and later starts take no major fault, on a strict and on a lagging mount. The second can take a few, because a library's first
open has direct I/O. The time of clang was not measured again.

The second option would also allow `MAP_SHARED` on Linux 6.1. For the same reason it works there only in snapshots, and the mount's log names the kernel that it needs.

# Jobs on one machine after barriers and windows

`scripts/benchmark jobs --trees headers large --jobs cp-in cp-a-in cp-out find rm --files 2000 --large-file-mib 512` on an idle machine with 32 cores. `b312074` and `1d12111`
ran alternately, three times each, as optimized builds with the profile of 0.3.0. The figures are seconds, in the order of the runs, and measure all changes together.

| Job | `b312074` | `1d12111` |
| --- | --- | --- |
| `cp -r` of 2,000 headers in | 3.90, 3.97, 4.05 | 4.13, 4.34, 3.94 |
| `cp -a` in | 7.25, 7.11, 6.68 | 7.11, 6.97, 7.23 |
| `cp -r` out, first: strict | 1.82, 1.83, 1.82 | 1.76, 1.83, 1.77 |
| Lagging | 0.53, 0.54, 0.51 | 0.47, 0.58, 0.50 |
| Writable lagging | 1.83, 1.86, 1.81 | 1.71, 1.92, 1.91 |
| `find`: strict | 0.28, 0.30, 0.26 | 0.24, 0.26, 0.23 |
| Writable lagging | 0.25, 0.26, 0.27 | 0.25, 0.34, 0.29 |
| `rm -rf` | 1.79, 1.87, 1.80 | 1.67, 1.63, 1.61 |
| `cp` of 512 MiB in | 3.89, 3.73, 3.81 | 3.55, 3.43, 3.71 |
| Out, first: strict | 1.76, 0.61, 0.53 | 0.51, 0.53, 0.57 |
| Lagging | 0.77, 0.84, 0.85 | 0.78, 0.82, 0.90 |
| Writable lagging | 0.78, 0.76, 0.87 | 0.78, 0.68, 0.79 |

No median is more than 1.12 times that of 0.3.0. None of these jobs has gained much either: they are bound by one commit for each call, and by the requests for each path component.
`cp` out of a read-only lagging mount now takes 4,097 READs instead of 513, and half as much CPU time again in the daemon, presumably because of its smaller `st_blksize`.

Not measured: scattered edits of a large cold tree, two hosts in one directory, a cluster without read nodes, a round trip of 40 ms, and the headline through 14 mounts.

## With windows and the kernel's caches

The same command at `9643b0ec`, three times. `b312074` could not run beside it, since the benchmark now uses `mount --strict`. So compare only with the table above, from another machine of the same kind.

| Job | At a master, with leases | Strict at a slave, with windows | Writable lagging |
| --- | --- | --- | --- |
| `cp -r` out, first | 1.77, 1.97, 1.85 | 0.79, 0.73, 0.78 | 0.85, 0.80, 0.81 |
| `find` | 0.26, 0.27, 0.28 | **1.28, 1.19, 1.17** | 0.21, 0.21, 0.22 |
| 512 MiB out, first | 1.90, 0.56, 0.54 | 0.67, 0.64, 0.62 | 0.76, 0.65, 0.76 |
| `cp -r` in; `cp -a` in | 4.05, 4.13, 3.89; 7.00, 7.05, 7.56 | | |
| `rm -rf`; 512 MiB in | 1.85, 1.81, 1.84; 3.76, 3.72, 3.86 | | |

`cp -r` out is 2.3 times as fast with windows. `find` is over four times as slow, for a reason that is not known yet. It follows the publish, so the writer's claims are one suspect.

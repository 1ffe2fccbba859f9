# Runs on one machine

Every run behind [docs/performance.md](../docs/performance.md), with its commit and its target, and the comparison with other filesystems.
Most are from before the release of 0.1.0.

## Method

A virtual machine with 32 AMD EPYC vCPUs and one virtio disk with ext4 runs five masters, a slave, a cache
and the clients, with default settings (TLS, real flushes). All copies share that disk, whose hypervisor
may acknowledge a flush from its cache, and the network is loopback. The host has other tenants: the vCPUs
waited 9 to 17 s in total for it during each six-minute set.

Unless marked, figures with three runs are from `f5590b5`, alternating with the baseline `fe2cdd99d457`, and every run is shown.
The others name their commit.

## Version 0.2.0 against 0.1.0

These are three alternating runs of `c021cf0` and an optimized build of `6eab9ed`, on Linux 6.18. No operation failed.
**Version 0.2.0 misses the [limits](#headline) at both rates, and by more than 0.1.0 does.** The [journal](user-jobs.md) has the known causes.
The later sections measure 0.1.0 and older commits.

```sh
scripts/benchmark headline --files 100000 --duration 12 10000 20000 --mounts 14 --caches 2
```

| Through 14 mounts, in ms | 0.2.0 | 0.1.0 |
| --- | --- | --- |
| 10,000 ops/s: p99 of reads | 9, 68, 58 | 7, 6, 5 |
| The same: p99 of mutations | 35, 126, 86 | 13, 9, 8 |
| The same: slowest operation | 112, 301, 294 | 90, 85, 82 |
| 20,000 ops/s: p99 of reads | 246, 178, 225 | 7, 6, 6 |
| The same: p99 of mutations | 295, 252, 270 | 14, 10, 12 |
| The same: slowest operation | 401, 437, 408 | 67, 64, 63 |

Through the client library, without faults and in a closed loop, an optimized build of `1ad34dd` completes 222,000, 205,000 and 213,000 ops/s of
`quorumfs bench studio`, and 148,000, 134,000 and 154,000 of `quorumfs bench create`.
Fetching trees has been measured only on a busy machine, so those figures are in the [journal](fetching-ahead.md).

The faults fall into 12 s in the table, so these p99 figures are not comparable with those of the 60 s runs below.

## Headline

The [`studio` workload](../docs/bench.md) runs open loop for 60 s on a million files, with sizes divided by 1,000.
The sequencer is stopped for 2 s; later the new one and a follower are killed. The limits are p99 of 10 ms
for reads and for mutations of up to 256 KiB, nothing over 150 ms, and no error.

**Through the client library, the limits held at 80,000 ops/s in all three runs, and at 100,000 in two.
Through 14 mounts, the mutations missed the p99 in every run, at 15,000 and at 20,000 ops/s. The targets of 200,000 and 50,000 are missed.**
No operation failed. Latencies are p99 / maximum, in ms.

```sh
scripts/benchmark headline 80000 100000 --output-directory .
scripts/benchmark headline 20000 15000 --mounts 14 --caches 2
scripts/benchmark plot_latency < 0-80000.json > docs/headline-latency.svg
```

| Path | Ops/s | Mutations/s | Reads | Mutations | Limits |
| --- | --- | --- | --- | --- | --- |
| Library | 80,000 | 24,000 | 3.8 / 74 | 6.3 / 74 | met |
| | | | 4.6 / 111 | 6.9 / 105 | met |
| | | | 4.2 / 115 | 6.3 / 115 | met |
| Library | 100,000 | 30,000 | 5.4 / 138 | 7.6 / 138 | met |
| | | | 5.8 / 136 | 8.2 / 114 | met |
| | | | 10.1 / 162 | 16.6 / 158 | **missed** |
| 14 mounts | 20,000 | 6,000 | 9.7 / 104 | 11.3 / 96 | **missed** |
| | | | 9.5 / 145 | 12.9 / 149 | **missed** |
| | | | 9.6 / 108 | 12.0 / 112 | **missed** |
| The same mounts afterwards | 15,000 | 4,500 | 7.8 / 78 | 12.3 / 69 | **missed** |
| | | | 7.2 / 93 | 21.5 / 73 | **missed** |
| | | | 7.6 / 89 | 12.2 / 83 | **missed** |

Offered 80,000 ops/s, the baseline completed 55,700, 58,600 and 61,100, with a p99 of 21 to 33 s.

![The p99 over time through the faults](../docs/headline-latency.svg)

The p99 of a run of `010d6e2` at 80,000 ops/s, per 100 ms, rounded to steps of 9%. The faults are at 20 s and 40 s.

Variants, one run each, so they are weaker evidence than the above:

| Arguments of `scripts/benchmark headline` | Commit | Reads | Mutations | Limits |
| --- | --- | --- | --- | --- |
| `40000 --page-cache-size 32MiB --duration 18`: a tree of ten times the cache | `a797fe2` | 7.0 / 81 | 8.6 / 72 | met |
| `40000 --faults stall-follower-disk stall-sequencer-disk --duration 15 --files 200000` | `2306458` | 2.5 / 32 | 4.7 / 33 | met |
| `80000 --faults scrub --duration 16` | `e43e2cd` | 5.8 / 17 | 10.2 / 25 | **missed** |
| `80000 --faults snapshots --duration 16 --files 300000`: snapshots created back to back | `e43e2cd` | 13.8 / 29 | 31.7 / 62 | **missed** |
| `100000 --faults --duration 600`: no election occurred | `e43e2cd` | 7.9 / 151 | 10.6 / 60 | **missed** |
| `1000 --size-divisor 1 --files 5000`: full-size files, whose writes delay the logs on the shared disk | `010d6e2` | 5.6 / 106 | 49 / 184 | **missed** |

## Targets and roofline

| Measure | Measured | Baseline or roofline | Target |
| --- | --- | --- | --- |
| `quorumfs bench create --duration 5s`, closed loop | 133,300, 135,100 and 130,100/s | Baseline: 93,800, 82,200 and 86,700 | 300,000: **missed** |
| A follower stops (`11cc31e`): median p99 of the 100 ms intervals | 2.3 ms | Otherwise 2.3 to 2.6 ms | Within 1.5x: met |
| A follower's or the sequencer's disk stalls, from the run above: the same | About 3 ms | Otherwise about 3 ms | Within 1.5x: met |
| The sequencer stops or dies: slowest operation at 80,000 ops/s | 74 to 115 ms | Peers: 2 s for a stop, 1.4 to 19 s for a kill | 150 ms: met; 50 ms typical: **missed** |
| `scripts/benchmark stream_write 64 1 --mounts 4 --duration 1s`, no slave * | 430 to 451 MB/s; one writer 132 to 139 | Five `dd` writers on another machine: 332 to 510 MB/s each | 85% of the disk's share: within that range |
| `scripts/benchmark stream_write 32 32 --duration 700ms --scratch-directory /dev/shm`: **tmpfs**, second run * | 955 to 1,199 MB/s, 4.4 cores per master | | 1.5 GB/s: **missed** |
| `scripts/benchmark cache_read --runs 2` (`010d6e2`), one mount | 8 readers: 3.3 and 3.5 GB/s; one: 1.5 and 1.4 | | 2 GB/s: met with 8 readers, **missed** with one |
| The same, 8 library sessions | 5.2 and 5.4 GB/s | | 5 GB/s: met |

\* Three runs of an earlier commit, with no baseline; see the [journal](streaming-writes.md).

One commit takes about 0.55 ms against a roofline of 0.3 ms ([journal](commit-latency.md)).
A FUSE or loopback round trip between two cores takes 70 µs, and a FUSE daemon that does nothing
serves 202,000 requests/s with 16 threads.

## Through mounts, against other filesystems

The load is fsload, a closed-loop generator that is not in this repository, through four strict mounts for up to
2 s per phase. `publish` creates a file, writes 16 KiB, calls fsync and renames it; `stat` and `read` use
another mount than the writer's; `create-shared` uses one directory. The tree is 5,000 files of `/usr/include`.

Cells are ops/s at 1 / 64 threads. QuorumFS and the baseline show the range of three runs, or one run of `010d6e2` for
the tree. Each peer ran once, on the same kind of machine at another time. Treat differences under 40% as
noise. No peer makes a create, rename or unlink durable before it replies, and MooseFS has one master and does not
wait for the disk in fsync. The peers keep three copies, and QuorumFS six.

| | QuorumFS | Baseline | CephFS 16.2 (FUSE) | GlusterFS 10.3 | MooseFS 3.0 | Target |
| --- | --- | --- | --- | --- | --- | --- |
| `publish` | 233-296 / 4,118-4,882 | 173-177 / 3,715-3,841 | 111 / 1,078 | 118 / 1,069 | 274 / 2,082 | met in 1 of 3 / **missed** |
| `stat` | 3,129-6,405 / 54,787-66,351 | 1,007-1,177 / 30,696-39,654 | 822 / 10,123 † | 1,142 / 10,831 | 3,771 / 40,168 | met in 2 of 3 / **missed** |
| `read` | 1,621-2,079 / 23,060-24,510 | 582-664 / 13,514-17,038 | 314 / 5,407 † | 820 / 9,565 | 1,190 / 17,932 | met in 1 of 3 / **missed** |
| `rename` | 948-1,165 / 18,875-20,283 | 545-632 / 13,841-14,624 | 160 / 1,625 | 305 / 2,276 | 1,529 / 13,352 | **missed** |
| `create` | 1,073-1,326 / 22,894-23,826 | 761-811 / 20,648-22,496 | 748 / 3,840 | 321 / 3,128 | 1,855 / 20,944 | **missed** |
| `create-shared` | 1,118-1,306 / 2,573-2,961 | 753-815 / 2,437-2,510 | 748 / 487 | 360 / 1,235 | 1,716 / 5,598 | **missed** |
| `unlink` | 1,179-1,358 / 24,459-25,668 | 582-686 / 17,068-18,442 | 127 / 1,032 | 419 / 3,683 | 1,997 / 19,870 | **missed** |
| Streaming writes, MB/s | 97-104 / 327-383 | 71-81 / 336-399 | 295 / 739 | 290 / 660 | 498 / 343 | **missed** |
| `tar x`, s | 21.7 | 31.4 | 17.2 | 38.3 | 15.4 | **missed** |
| `ls -lR`, s | 2.3 | 5.1 | 9.3 | 1.2 | 1.4 | **missed** |
| `rm -rf`, s | 4.8 | 8.1 | 13.5 | 8.7 | 2.0 | **missed** |
| `git clone` of 763 files (`11cc31e`), s | 4.7 | | | | | not compared |

† From an earlier run with remounted clients. With the writer still mounted, each call blocks for about 5 s.

The target at one thread is twice the better of CephFS and GlusterFS, and ahead of MooseFS. At 64 threads
it is 10,000/s for `publish`, and otherwise five times CephFS and GlusterFS and twice MooseFS.

## The next bottlenecks

- Every master applies every mutation on one thread, which saturates near 120,000 ops/s in an open loop
  ([journal](busy-master.md)).
- Through mounts, the busiest mount's event loop saturates at 34,000 to 39,000 ops/s in total
  ([journal](mount-throughput.md)).
- One thread waits for a commit in each changing call, and `tar x` makes 6.3 of them per file. On a strict mount, so does an
  `open` for reading outside a leased directory, which makes scattered small reads about three times slower
  ([journal](open-file-leases.md#cost)).

# The baseline

Later versions are measured against `fe2cdd99d457`, the first commit that was shown to run the main job
end to end.

## What it did

On five masters, a slave and a cache, with a 4 MiB log and a 1 MiB page cache:

- `cp -a /usr/include` (27,000 entries) and a 2 GiB random file went in through one master. Halfway,
  that master and the sequencer were killed. `cp` saw no error.
- Both returned 58,000 transactions behind, beyond the log, and reached the same digest by diff in 0.3 s.
- Both copies compared equal through all seven nodes, and again after SIGKILL of every node.
- The tree was 9.4 to 9.9 MB, and the page caches held 0.7 to 0.9 MB.
- With three masters dead, a `write` failed with EROFS, and the file was still empty after they returned.

## Figures

An otherwise idle 32-vCPU virtual machine with one virtio disk, default settings, two sets of runs. The
host was busy during the second, and other filesystems ran about 30% below their usual figures there too.
The first set is from `add114c`, a few minutes earlier, which differs in speed only by a faster key comparison.

| `quorumfs bench`, closed loop, 3 s | First set | Second set |
| --- | --- | --- |
| `create` | 90,700/s | 64,500, 82,800 and 90,700/s |
| `studio --size-divisor 1000` | 109,500/s with `--concurrency 2048` | 72,300, 80,500 and 90,000/s |

| fsload, 1 / 64 threads | First set | Second set |
| --- | --- | --- |
| `publish` | 152 / 4,009 | 193 / 3,280 |
| `stat` | 1,186 / 33,135 | 1,060 / 22,811 |
| `read` | 989 / 16,816 | 709 / 12,829 |
| `rename` | 703 / 15,951 | 523 / 9,875 |
| `create` | 812 / 22,958 | 719 / 16,702 |
| `create-shared` | 762 / 2,503 | 725 / 1,884 |
| `unlink` | 792 / 16,494 | 569 / 13,526 |
| `stream`, MiB/s | 78 / 375 | 63 / 271 |
| `tar x`, `ls -lR`, `rm -rf` | 29.9, 5.2, 8.4 s | 37.8, 6.1, 11.5 s |

The headline failed at every rate tried (first set, 9 s runs, 300,000 files). Through the library at
50,000 ops/s, p99 was 32 ms. An offered 100,000 gave 46,000 and an offered 200,000 gave 37,000, so
overload lowered the throughput. Through 14 mounts at 10,000 ops/s, p99 was 186 ms.

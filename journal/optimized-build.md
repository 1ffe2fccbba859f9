# A profile-guided build

## Problem

The profiles of a busy master and of a busy mount are flat: coroutine frames, codecs and hash maps, spread over hundreds of small functions.
A compiler that knows the hot paths helps all of them at once. But a fresh clone must not have to build twice and run benchmarks as root.

## Options

Three alternating runs on an idle 32-core machine, in thousands of operations per second through the library:

| Build | `studio`, closed loop | Creates | Median read through 14 mounts at 5,000 ops/s, ms | Build, s |
| --- | --- | --- | --- | --- |
| `-O2` | 193, 200, 165 | 134, 139, 125 | 2.05, 1.95, 1.87 | 83 |
| With a profile | 207, 198, 195 | 142, 127, 138 | 1.71, 1.98, 1.81 | 70 |
| **With a profile and ThinLTO** | 222, 205, 213 | 148, 134, 154 | 1.68, 1.65, 1.65 | 65 |

By the medians, the profile alone gains 2 to 7%, which is within the noise, and both together 10 to 15%.

## Design

- The profile is in the repository, as an archive of about 500 KB. `scripts/train-profile` renews it from the headline and the user jobs.
  Clang ignores the counts of a function whose control flow has changed, so an old profile costs speed and never correctness.
- Sanitizer builds, clang-tidy and the planted bugs use neither optimization. `-DQUORUMFS_PROFILE=off` does the same for quick rebuilds.
- The system tests run the optimized binary, so what is shipped is what was tested.

## What failed

- **Machine code beside the bitcode in every object.** Users of the client library must be able to link without LTO, and so must the test programs, or each
  would optimize the whole product again. But generating both took the first build to 50 CPU-minutes, against 30 for `c021cf0`.
  Only the client library's layers now get both, unless the tests are built too.
- **Continuous mode** (`%c`), which would keep the counts of the masters that the headline kills. It wrote truncated files. The profile therefore
  has only the processes that exit normally.
- **Static functions** are named by the full path of their file, so their counts matched no other checkout. `-static-func-full-module-prefix=false` fixes that.

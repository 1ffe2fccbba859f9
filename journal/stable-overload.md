# Requests that slow replies caused

## Problem

At [full size](fleet-runs.md), a stall at 50,000 ops/s grew into a backlog of 15 s, and 1,260 deleting mounts sent 19,900 pings/s beside 26,500 commits/s.
A master's limit is packets, so each further request that a slow reply causes lowers the rate of useful ones.

`tests/simulation/fleet_test.cc` gives each master a queue of 800 frames/s. 100 clients then each keep 1 or 16 changes in flight.

## Causes

- **A probe caused the next one.** Two responses within one interval reset that interval to 5 ms, and the response to the probe was one of the two. A client with a latency of 25 ms so sent a ping for each change.
- **Every node seemed silent.** A probe's allowance grows only by a factor with each late answer. A sudden queue of 400 ms therefore made each client fail over through all five masters, with all its calls.
  That lengthened the queues until probes took 3 s and reset the connections. Hedges had a budget, but these copies did not.

## Changes

- A probe for a call that is not unusually slow needs a token: 16 at once, then 0.5/s and 2% of the responses. The interval returns to 5 ms only while a master's probes are late.
- A copy leaves a silent or demoted node only once it has waited three times as long as a probe of the next node takes. After a real failure that holds at once, or after one new probe.
  In an overload the first copy is answered before then. A budget for failovers was not built: it could not tell flapping links from an overload.
- After a node was silent for seconds, its clients return at random times within 4 s. While clients wait for a cache, it revalidates at most 400 unused ranges per second. The gain of these two was not measured.

| Calls in flight; build | Changes/s | For each change: pings | Copies | All requests |
| --- | --- | --- | --- | --- |
| 1; before | 3,259 | 0.15 | 1.01 | 1.23 |
| 1; after | 3,674 | 0.006 | 1.01 | 1.10 |
| 16; before | 752 | 0.30 | 4.63 | 5.29 |
| 16; after | 3,611 | 0.026 | 1.01 | 1.11 |

These cover the sixth to the eighth second of the overload. From the ninth to the sixteenth, the first change alone left 1.39 copies. No run had a takeover or lost a session, and 4 s after the overload no call took over 25 ms.
The queue holds no frames of other masters, as on a real master, which reads those on another thread than its clients'.

The ratio of 3 is the only one that was tried. Without the return to 5 ms for overloaded masters, `SaturatedMastersGetFewCopies` had 1,105 copies instead of 1,090, and with the second change it has 710.

## What remains

The first seconds of a sudden overload still cause about three copies of each call in flight, since no probe has been late yet, and two silent masters look like a lost site.

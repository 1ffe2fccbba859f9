# The event loop and the TLS transport

**Problem.** A commit crosses the network four to six times, and a cross-core wake-up costs about
30 µs on the development machine. Wake-ups and system calls per hop therefore set the latency.

The choices below rest on counting system calls. The polling parameters were measured later, and all
three first guesses were wrong: see [commit-latency.md](commit-latency.md).

## epoll, not Asio

Timers, coroutines and cancellation already live in `Runtime`, where the simulator shares them, so
Asio would have supplied only the reactor. Three things need control of the loop itself:

- A call at the end of the iteration, so that all its frames leave in one record and one `send`.
- Timers without a system call: the next deadline is the timeout of `epoll_pwait2`.
- I/O before timers after SIGSTOP. Handling events and then reading the clock is not enough. The stop
  can fall between the two, and an election timer would then fire with the heartbeats unread. Timers
  instead expire by the time read *before* the last complete sweep of ready descriptors. That costs
  one extra non-blocking call when a timer is what wakes the loop.

A message costs one `epoll_pwait2`, one `recv` and one `send`, shared with the rest of its batch. A
post from another thread writes the eventfd only if the loop is blocked.

## Adaptive polling

The loop polls for up to 200 µs before it blocks, if about two thirds of its recent idle periods were
that short. The limit is meant to cover a log flush and a round trip. It is a first guess.

Polling harms an oversubscribed machine. Options for detecting that:

| Signal | Why not, or why |
| --- | --- |
| `sched_yield` in the polling loop | A thread that yielded gets no wake-up preemption when its event arrives |
| Involuntary context switches | Also counts short preemptions by kernel threads |
| Run delay from `/proc/thread-self/schedstat` | Chosen. Above 10% of an interval, polling stops for 20 ms, doubling up to 1 s |

Still to measure: the gain of polling by itself, the 200 µs limit, 10 processes on 2 cores, and a
cgroup CPU quota.

## TLS

OpenSSL's socket BIO makes two reads and one write for each 16 KiB record. A custom BIO over
per-thread 256 KiB buffers makes one call for 16 records, at the price of one copy inside the L2
cache, and an idle connection holds no buffer. Writing the record layer here would remove that copy,
but is not worth owning the cryptography.

Each received frame gets its own allocation. Slices of the receive buffer would save a copy, but a
retained 100-byte log entry would then pin 256 KiB.

Handshake steps and name lookups run on separate small pools. 5,000 simultaneous connections to one
listener all succeeded.

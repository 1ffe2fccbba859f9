# Waits at the fence ignored signals, and multiplied the timeout (5.7)

**Found by** an independent tester (a model) for containers.

**Symptom.** On a `--hard` mount without a quorum, `SIGALRM` did not end a `sendfile`. On another mount, 1,000 such calls failed in batches of 256, the last after 40 s.

**Cause.** Only a fatal signal ends a fanotify wait. The daemon held at most 256 events, and a timeout began when its event was read.

**Fix.** The daemon polls the signals of each call that has waited for 2 s, and denies it. It holds as many events as half of its descriptor limit, up to 32,768.

**Cost.** The interrupted call fails with `EPERM`, since a verdict cannot be `EINTR`.

**Not fixed.** With `--weak-coherence`, nothing reports the signals of a caller outside the PID namespace.

**Tests.** `test_fence_ignores_signals.py`, whose case `pid_namespace_read` still fails, and `test_fence_multiplies_timeout.py`.

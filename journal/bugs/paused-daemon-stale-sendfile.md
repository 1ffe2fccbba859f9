# `sendfile` returns old bytes while a mount's processes are paused (2.17)

**Found by** an independent tester (a model) for containers. It was known as K7 and K8.

**Symptom.** Another host's write returns, and `sendfile` on an open descriptor still shows the old contents, while an unfenced daemon is paused, or both the daemon and the supervisor.

**Cause.** Only a running process can raise [the fence](../mount-fence.md).

**What changed.** A strict mount without the fence is [refused by default](weak-mounts-admitted.md).

**Failed attempt.** With the fence never lowered, the case of both processes passed. But the kernel then opens the file for every `read`, which breaks an `F_SETLEASE` write lease: its holder got `SIGIO`, whose default action
ends it, and `EPERM` from every read, with no fault at all ([5.2](fence-denies-read.md)). No setting of fanotify avoids that open. Cached 4 KiB reads also fell from about 60,000 to 6,500 a second for the whole mount, on a loaded machine.
So it was undone. Do not freeze a mount's processes apart from its users.

**Test.** `test_paused_daemon_stale_sendfile.py`, which still fails.

# Mounts that cannot keep the promises were admitted silently (K7, K9, K10)

**Found by** the kernel model and by reading, and confirmed by an independent tester (a model) for containers.

**Symptom.** A strict mount without `CAP_SYS_ADMIN` gave `sendfile` old bytes or an old size. A caller outside the daemon's PID namespace could reach a file by its old name.

**Cause.** The first has no [fence](../mount-fence.md). For the second, the daemon cannot observe when the caller has applied a reply.

**Fix.** Such a mount fails, and the lookups and opens of such a caller fail, unless the mount has `--weak-coherence`. Lagging and snapshot mounts need no fence, since no lease covers their cache.
The caller is refused, and not the mount, because a container that uses only its own mount keeps every promise.

**Cost.** Ordinary users and CSI drivers must add the option, under which K7 and K10 remain. A refused caller can still use a descriptor that it was passed, and `stat` a name that a lagging mount's kernel has cached.

**Test.** `test_mount_weak_coherence.py`.

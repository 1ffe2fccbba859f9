# fchmod is checked by a file's former owner: not fixed (fchmod_uses_former_owner)

- **Found by** an independent tester (a model), area `mountfixes`.
- **Symptom.** After another host's `chown`, the new owner's `fchmod`, `fchown` and `futimens` of an open descriptor fail with `EPERM`, and so does
  `chmod` of the mount's root. After another host's `chgrp`, `fchmod(02755)` succeeds and stores 0755. An `fstat` before the call avoids both.
- **Cause.** From reading: since the [kernel checks permissions](kernel-permission-checks.md), `fuse_do_setattr` calls `setattr_prepare` without
  `ATTR_FORCE`. That uses the cached owner and group, even if they have expired. It refuses the call, or clears the bit, before any request is sent.
- **Why no small fix exists.** None of these was built.
  - The daemon cannot correct the call: it gets no request, or one that equals a real `fchmod(0755)`.
  - An invalidation only marks the attributes as expired, which this check ignores.
  - Without `default_permissions`, any user could open root's devices and FIFOs again, which is worse.
  - The lease of a file that is open for reading is not enough. A `chown` does not recall it, which would be a change to apply, and write-only
    descriptors, directories and the root have none.
- **Scope.** [Setting an ACL](checks-through-descriptors.md) has the same cause. The former owner gains nothing: the masters refuse its `fchmod`
  and its ACL with `EPERM`, as a run with two mounts showed.
- **What a fix needs.** Another host's `chown` must wait until each kernel that has the inode open has fetched the new owner. That needs a lease on
  the owner of each open file, open directory and mount root, whose recall runs the refresh of `PermissionTable`, extended to directories.
- **Test.** `regressions/mount/test_fchmod_uses_former_owner.py`, which is expected to fail.

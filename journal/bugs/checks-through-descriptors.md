# Checks through a descriptor use an old owner or mode (K48)

- **Found by** a review of the journal and the docs.
- **Symptom.** After another host's `chown`, the new owner's `fsetxattr` of an ACL fails with `EPERM` until some call has fetched the attributes.
  Three `fs.protected_*` sysctls are applied likewise. An anonymous uid 0 counts as having `CAP_FSETID`.
- **Cause.** The kernel makes these checks without a request, and no lease covers the owner or mode of an open file. A request carries no
  capabilities.
- **Fix.** Only in part: anonymous callers now need `--weak-coherence`, and calls by path [get the current permissions](discarded-permissions.md).
  For descriptors, each `chown` would have to wait for every mount that has the inode, also through `O_PATH`, of which the daemon never learns.
- **Cost.** None.
- **Test.** `test_mount_permissions.py::test_new_owner_sets_an_acl_through_an_older_descriptor`, which is expected to fail.

# A failed lookup that detaches mounts

## Problem

On Linux 6.1, a tmpfs was mounted below a directory of mode 0700. Another user's `stat` of it failed with `EACCES`, as it
should, and the tmpfs was gone. `fuse_dentry_revalidate` treats every error but `EINTR` and `ENOMEM` as "this name no longer
exists", and `d_invalidate` then detaches the mounts below it and unhashes the working directories. A timeout does the same, so
ten seconds without a quorum could take the volumes from every container. The source of 6.12 is the same. On 7.3 the release's
own binary kept the mount after both errors, so the fault never showed in the tests.

## Options

| Option | Result |
| --- | --- |
| Answer the lookup, and deny the thread's next request | No request follows when the path crosses into the submount, or for `O_PATH`. It would grant access |
| Always reply `EINTR` or `ENOMEM` | Keeps the entry, but every denial has the wrong errno, and programs repeat `EINTR` for ever |
| The same, only if the name is a mount point or a working directory | The daemon would have to search every process's namespace, and the errno is still wrong in the case that matters |
| Let the kernel check search permission | Chosen, on those kernels only |

With `default_permissions` and no cached attributes, the kernel sends a GETATTR of the directory before each lookup. A denial then
never reaches the lookup, and in an outage the GETATTR fails first and harms nothing. Two cases remain, and get the errors that keep
the entry: `EINTR` if the cluster is lost between the two requests, where a repetition fails properly, and `ENOMEM` if the kernel lets
root pass but the server squashes it, and the name is a directory that the kernel holds.

The price is the one that [the default avoids](mount-permissions.md): 17 upcalls instead of 9 for a path of depth 8. It was
underestimated: [jobs on small files](user-jobs.md) take up to five times as long.

The FUSE protocol does not announce the difference, and a probe would need a mount of its own, so the kernel's version decides. The
commit that changed it was not found; 7.3 is the oldest version on which it was observed.

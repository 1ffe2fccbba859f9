# `umount -a -t quorumfs` unmounts nothing (umount_all_ignores_fstab_type)

- **Found by:** an independent tester (a model), in the area "tools", as a lead without a script.
- **Symptom:** The command exits with 0, and the mounts stay. With `-t fuse.quorumfs` it unmounts them.
- **Cause:** umount(8) compares the type in the mount table, and the kernel lists a FUSE filesystem as `fuse.SUBTYPE`.
- **Fix:** None is possible in a FUSE daemon. The manual now names the type.
- **Test:** `tests/system/test_mount_options.py`: `test_umount_all_selects_by_type`, a known bug for `quorumfs`.

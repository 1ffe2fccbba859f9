# `link` failed with `ENOENT` for a file that exists (2.12)

- **Found by** an independent tester (a model), area `strict`.
- **Symptom.** One process repeated `link` and `unlink` while another opened the file, and a `link` failed.
- **Cause.** The opener's LOOKUP brought the new link count of 1, and the kernel then decremented that for the UNLINK. `vfs_link` refuses a count of
  0.
- **Fix.** From the start of an own removal of one of several names until its caller has applied the reply, the kernel discards other callers' replies
  about that file.
- **Cost.** A notification for each such reply.
- **Test.** `regressions/mount/test_link_enoent.py`, which also reads the kernel's cached count.
- **Open.** A caller that the daemon cannot observe is given 100 ms to apply its reply.

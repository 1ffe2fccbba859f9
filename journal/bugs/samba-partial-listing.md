# Samba returned a partial listing as complete

**Found by** an independent tester (a model) for connectors.

**Symptom.** After a `SIGKILL` of the daemon, an SMB listing had 453 to 1,364 of 1,500 entries, and no error. A short outage omitted single entries.

**Cause.** smbd takes a failed `readdir` for the end, and omits an entry whose `stat` fails. A new daemon refused its predecessor's directory handles.

**Fix.** It accepts them, since an offset is a hash of a name. Shared memory has each recent listing's change time, so a lagging listing continues only if its directory is unchanged, and otherwise fails with `ESTALE`.
Queries in flight and outages are handled [as for renames](samba-rename-overwrites.md), with the same remainder.

**Cost.** 256 KiB of shared memory.

**Tests.** `test_samba_partial_listing.py`, `test_listing_continues_after_a_restart`.
The case `outage_without_hard` of the first is expected to fail: it removes the share's check for `--hard`.

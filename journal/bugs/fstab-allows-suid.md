# A mount from fstab allowed set-user-ID programs and devices (K45)

**Found by** an independent tester (a model) who read the documents.

**Symptom.** Any holder of a credential that allows root could become root on such a client.

**Cause.** mount(8) does not pass `suid` and `dev` to a helper, so the helper assumed both.

**Fix.** The helper keeps the default `nosuid,nodev`. An entry asks with `allow_suid` or `allow_dev`.

**Cost.** Entries that need either must change.

**Test.** `test_fstab_entry_must_ask_for_suid_and_dev`.

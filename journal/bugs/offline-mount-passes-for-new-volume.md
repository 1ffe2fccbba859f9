# A copy from an offline mount of an old volume is refused (offline_mount_passes_for_new_volume)

- **Found by:** an independent tester (a model), in the area "tools".
- **Symptom:** After the masters were reinstalled with the same authority, `cp` from an offline mount of a surviving slave into the
  new volume fails with "cannot copy into itself". It changes nothing.
- **Cause:** A client takes its volume ID only from a serving node, so that mount answers 0 for `quorumfs.volume_id`. The overlap
  check then compares the checksums of the authorities, which are equal.
- **Fix:** An offline client without a volume reports the one in its node's frames. The overlap check thus still applies if both are one volume.
- **Cost:** None. A daemon that is restarted takes over that ID, and so refuses its node if that has since joined another volume.
- **Test:** `tests/system/test_identity.py`: `test_offline_mount_of_an_old_volume_is_copied_into_a_new_one`.

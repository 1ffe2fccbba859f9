# Expired certificates use up the revocation slots (expired_certificates_fill_revocations)

- **Found by:** an independent tester (a model), in the area "tools", as a lead without a script.
- **Symptom:** After 16,384 revoked certificates, expired or not, `credential revoke` fails. It still writes the file `revoked`.
- **Cause:** A revocation stores only a serial number, and is never removed.
- **Fix:** None was built. If the command skipped expired certificates, a fast clock on the administrator's machine would leave a valid one
  unrevoked, and those that expire later would keep their slots anyway. Freeing slots needs expiry times in the log and the tree.
- **Open:** copy `revoked` to every node, as the error says.
- **Test:** `tests/system/test_deployment.py`: `test_expired_certificate_takes_no_revocation_slot`, a known bug.

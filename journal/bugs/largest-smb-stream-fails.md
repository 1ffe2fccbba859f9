# An SMB stream of 65,536 bytes fails (largest_smb_stream_fails)

- **Found by:** an independent tester (a model), in the area "tools", as a lead without a script.
- **Symptom:** The manual promised streams of 64 KiB. Through smbd, 65,535 bytes can be written and read back, and 65,536 cannot be written.
- **Cause:** `streams_xattr` appends a zero byte, and Linux limits an extended attribute to 65,536 bytes.
- **Fix:** None is possible in a filesystem. The manual now states the exact limit.
- **Test:** None. Both sizes were tried once with the share of `tests/system/test_samba.py`.

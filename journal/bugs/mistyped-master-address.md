# A new master's mistyped address cannot be corrected (mistyped_master_address)

- **Found by:** an independent tester (a model), in the area "tools", as a lead without a script.
- **Symptom:** Once `init` has recorded a master, it refuses another address for that name, even if the master never ran.
- **Cause:** The membership stores each address, and `init` works offline, so it cannot tell whether a master has joined.
- **Fix:** None was built. Without the check, a member would listen where no peer looks for it. `init` would have to ask the cluster.
- **Open:** give the master a new name too, as the error says.
- **Test:** `tests/system/test_deployment.py`: `test_address_of_a_master_that_never_ran_is_corrected`, a known bug.

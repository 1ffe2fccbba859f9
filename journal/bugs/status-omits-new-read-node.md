# `status` says Healthy with an outdated `client.toml` (status_omits_new_read_node)

- **Found by:** an independent tester (a model), as a lead without a script.
- **Symptom:** A slave is added and then stops. With the earlier `client.toml`, `status` omits it and says Healthy. An added, stopped or
  removed master is shown correctly with that file.
- **Cause:** Slaves and caches are known only from configuration files. `status` joins its own with that of one serving master, which reads
  `node.toml` when it starts. With three masters, the slave appeared only once the last had restarted.
- **Fix:** None was built. Asking every master would only shorten the period, since the new node starts before any of them restarts. The cluster
  would have to store its read nodes, which is a new format.
- **Open:** use the `client.toml` of the latest `init`.
- **Test:** `tests/system/test_deployment.py`: `test_outdated_client_config_shows_a_stopped_new_slave`, a known bug.

# The `init` of 0.2.0 writes bootstrap tokens after a failed update (update_marker_old_init)

- **Found by:** an independent tester (a model), in the area "recent fixes".
- **Symptom:** After a failed update by an unreleased build, the `init` of 0.2.0 wrote a bootstrap token for every master of an existing cluster.
- **Cause:** [The marker of an update](failed-update-leaves-no-marker.md) had the name `init-unfinished`, which 0.2.0 takes for an unfinished creation.
- **Fix:** It is named `update-unfinished`.
- **Cost:** Release 0.2.0 ignores that file, so it stays until a later release runs `init`.
- **Test:** `regressions/tools/test_update_marker_old_init.py`.

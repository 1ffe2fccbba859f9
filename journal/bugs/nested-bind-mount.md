# A copy destroyed its source through a nested bind mount (1.19)

- **Found by:** an independent tester (a model), in the area "copy".
- **Symptom:** With a directory of the cluster operand bound below the local operand, `sync --delete` deleted its source and `cp`
  overwrote it.
- **Cause:** Only the two operands were checked for an overlap.
- **Fix:** Before it starts, a copy checks each mount of the cluster below a local source against the destination. The walk checks
  each mount in a local destination against the source before it enters.
- **Cost:** One read of the mount table.
- **Test:** `tests/system/regressions/tools/test_nested_bind_mount_overlap.py`.

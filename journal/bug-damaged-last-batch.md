# Damage to the last log batch loses it silently after a reboot (damaged_last_batch)

- **Found by:** an independent tester (a model), area `core`.
- **Symptom:** With a flipped bit in every copy of the last batch, and a reboot without a clean stop, its acknowledged changes are gone and
  `status` says Healthy. The README said that the volume stops.
- **Cause:** Only a later write or the runtime counter proves that a batch was complete. Without both, it equals a torn write, which recovery must drop.
- **Open:** No fix was built. Stopping at each torn write would need an operator after ordinary power cuts. A durable proof of each batch needs a second
  write before each acknowledgement.
- **Test:** `regressions/core/test_damaged_last_batch.py`, which is expected to fail.

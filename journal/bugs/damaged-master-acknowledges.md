# A master that copied its tree acknowledged data that it never stored (1.2)

Found by an independent tester (a model) of storage.

- **Symptom:** small writes that committed during one master's copy of the tree were lost with one other disk of three.
- **Cause:** the master kept writing and acknowledging entries. The resync then skipped them, and only apply stores the chunks in an entry.
- **Fix:** a master writes no entry while it needs a resync, for damage and forks as for a gap. If the resync skips entries that it had
  acknowledged before, it is unverified until it holds their chunks. After a leaf is restored in place it replays its log, and skips nothing.
- **Cost:** a bare majority accepts no writes while one of its masters copies its tree.
- **Test:** `test_damaged_master_drops_acknowledged_data.py`, and `LatentDamage.MasterAcknowledgesNothingWhileItCopiesItsTree`.

# A write counted a copy that a restarted master had lost (1.28)

Found by an independent tester (a model) of suspected code.

- **Symptom:** a write that waited for a third master committed with copies on two of five.
- **Cause:** an acknowledgement counted for the rest of the transfer. No transaction listed the chunk yet, so the master could not notice its loss.
- **Fix:** a copy counts only while the connection on which it was acknowledged stays open. Otherwise it is sent again.
- **Cost:** a waiting write sends a chunk again after a reset connection.
- **Open:** a loss and a restart between the last acknowledgement and the commit. That master fetches the chunk when it applies the entry
  (`test_chunk_lost_before_commit.py`). A new incarnation at every start would close it, and would make every write in flight repeat.
- **Tests:** `test_forgotten_chunk_copy.py`, and `ChunkDamage.CopyOfAnEndedProcessDoesNotCount`.

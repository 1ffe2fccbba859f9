# One large transaction stopped every slave and cache (3.2)

Found by an independent tester (a model) of storage.

- **Symptom:** after a `clone` of 700 files with inline data, read nodes stayed at one txid and repeated their poll without end.
- **Cause:** the transaction's changes exceeded a frame of 16 MiB, and followers took `value_too_large` for a fault of their upstream.
- **Fix:** a batch ends before a transaction that does not fit. If that is the first one, the answer is `txid_not_covered`, after which
  followers of any release catch up by diff.
- **Cost:** such a transaction is a gap in a read node's history, like any resync. Sending it in parts would need a new request.
- **Tests:** `test_oversized_transaction_stops_feed.py`, and `LargeTransaction` in the simulator.

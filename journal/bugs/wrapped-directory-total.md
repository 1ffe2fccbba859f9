# A byte total that wrapped under 0.1.0 stays wrong (K21)

- **Found by** a review of the journal and the docs.
- **Symptom.** If the sizes below a directory added up to 2^63 or more before the upgrade from 0.1.0, `du` and quotas use the total modulo 2^64.
- **Cause.** That version stored [only the lower half](../directory-totals.md#sizes-beyond-64-bits), and later changes only add their differences.
- **Fix.** None was attempted. Nothing marks such a total, so the repair is a recount of every directory, as a replicated background task beside
  concurrent changes. Only sparse files of exbibytes cause it. Remove them before the upgrade.
- **Cost.** None.
- **Test.** `test_large_totals.py::test_upgrade_repairs_a_wrapped_total`, which is expected to fail.

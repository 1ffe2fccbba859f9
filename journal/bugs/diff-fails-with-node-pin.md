# `diff` failed beside a writer if it pinned on one node

Found by an independent tester (a model) of the operator's tools.

- **Symptom:** on an unfinalized volume of 0.1.0, 5% to 50% of the runs failed with "the target of a diff has no root".
- **Cause:** one query learned the txid, and a second pinned it. After a commit in between, the node had only a rebuilt view, which a diff cannot use.
- **Fix:** the node pins its newest root when it answers the first query.
- **Cost:** a cache forwards that query too. A node of 0.2.0 keeps the bug.
- **Tests:** `test_diff_fails_with_node_pin.py`.

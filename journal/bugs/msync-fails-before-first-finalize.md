# A master's death failed msync on an unfinalized volume of 0.1.0

**Found by** an independent tester (a model), area operator's tools.

**Symptom.** `msync` failed with `EIO` when one master was killed, and the store was not written.

**Cause.** Under semantics version 1, a conditional write-back fails with `version_mismatch`, and the mount then writes unconditionally. The client took that
code for one node's refusal. If an earlier copy of the request was unanswered, it reported an unknown outcome instead, so no fallback followed. Leases, pins and
every other mutation that needs a newer version had the same defect.

**Fix.** A `version_mismatch` without a message is the stored result of the mutation, which holds for every copy, and is returned as such. Apply clears the
message of each stored result, while a refusal by a connection or a node has one.

**Cost.** None. Such a mutation is no longer sent to every master.

**Test.** `RoutingTest.ReturnsAStoredVersionMismatchIfOneCopyWasNotAnswered` and `regressions/mount/test_msync_fails_before_first_finalize.py`.

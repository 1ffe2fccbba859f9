# The test of a reused inode number shared its disk with other tests

- **Found by** the project's CI: `test_reused_inode_gets_other_contents` failed once in its setup, because no new file got the freed inode number.
- **Cause.** Inferred: a concurrent test on the same filesystem had taken that number.
- **Fix.** The source has a filesystem of its own. The steps and the assertion are unchanged, and 0.2.0 still fails the test.
- **Cost.** One loop device.

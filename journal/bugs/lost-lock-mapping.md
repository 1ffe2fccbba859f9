# A mapping whose lock had expired overwrote the new holder's data (1.23)

**Found by** an independent tester (a model), area strict mounts.

**Symptom.** After a session had expired, a store through the mapping of a locked descriptor committed, and `copy_file_range` from that descriptor
succeeded.

**Cause.** The kernel writes all pages of an inode back through one of its handles, and only that handle's fence was checked. A clone checked only its
destination.

**Fix.** A write-back fails while any handle of the file is fenced, as `fchmod` does. A clone checks both handles, each time that it chooses a
session.

**Cost.** Stores through a mapping that relied on no lock fail too, until the fenced descriptor is closed. The kernel does not say which mapping
dirtied a page.

**Test.** `tests/system/regressions/mount/test_lost_lock_mapping.py`.

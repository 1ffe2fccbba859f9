# A quota was passed by `link` and `unlink` (4.5)

Found by an independent tester (a model) of permissions and the client library.

**Symptom.** Five files of 2 MiB were linked into a directory with a quota of 1 MiB, and their old names removed.

**Cause.** A file counts under one link. A further link was not checked, and an `unlink` moves the usage without a
check, because deleting must always succeed.

**Fix.** From semantics 3 on, a further link, or its rename, fails with `EDQUOT` if the file does not fit into a quota
that it enters. A first version also refused a link into a quota that already had one of the file, which an independent
tester (a model) of the fixes showed with `sync --atomic` (`test_quota_checks_wrong_links.py`).

**Still open.** Several files that each fit can be linked first and unlinked later, and a directory can be moved in
with its links. Unlinked open files and xattrs are
not counted. `EXDEV` for every link across a quota, as on ext4, would close the first, but it breaks `cp -al`, and
`sync` and `backup receive` of trees with such links. The other two need usage that is stored apart from the totals.

**Cost.** Two more walks of the ancestors for a link, on a volume with quotas.

**Test.** `DataTest.QuotaAdmitsOnlyALinkToAFileThatFits` and `test_quota_hard_link.py`. The open cases are in
`tests/system/test_quota_bounds.py`.

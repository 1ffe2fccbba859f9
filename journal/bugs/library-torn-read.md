# `read_file` returned a mixture of two versions (2.8)

Found by an independent tester (a model) of permissions and the client library.

**Symptom.** A read of a fragmented file of 900,000 bytes, beside an atomic replacement, returned old bytes followed by
new ones.

**Cause.** The reader compared the versions of its queries only if the requested size was at most 1 MiB, and
`BlockingClient` requests the maximum.

**Fix.** It compares them for every read of the live tree, and after a difference starts again on one retained view.

**Cost.** A large read of a changing file may be repeated.

**Test.** `test_library_torn_read.py` in `tests/system/regressions`.

# `exit` with a live client crashed (3.39)

Found by an independent tester (a model) of the source code.

**Symptom.** About 2% of the programs that called `exit` right after `BlockingClient::connect` got SIGSEGV.

**Cause.** OpenSSL's exit handler freed its tables while a handshake thread used them.

**Fix.** The library initializes OpenSSL without that handler, before `main`, so also before the program's own use.

**Cost.** OpenSSL's memory is left to the kernel at exit.

**Test.** `test_library_crashes_at_exit.py` in `tests/system/regressions`.

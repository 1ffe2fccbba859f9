# One HTTP request took a node's memory or blocked its exit (4.3)

Found by an independent tester (a model) of the source code.

**Symptom.** 512 MiB without a newline raised a master's memory by as much. A request of one byte every 0.5 s kept it
running after SIGTERM.

**Cause.** cpp-httplib checks the size of a line only after reading it, and its timeout applies to each read.

**Fix.** The status server gives the library its own stream: a request has 64 KiB and 1 s in all, and a response 5 s.

**Cost.** A slower client is disconnected.

**Test.** `test_unbounded_http_request.py` in `tests/system/regressions`.

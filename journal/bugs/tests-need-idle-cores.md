# Two tests failed beside the compiler

- **Found by** the project's CI.
- **Symptom.** In two full runs, a case of `test_busy_nodes.py` that takes 3 s did not finish in 60 s. In one of them,
  `test_past_stall_keeps_status_degraded.py` saw log writes of 127 ms, where `status` accepts 100.
- **Cause.** Inferred from the times of the failures: `scripts/test all` built and linted beside the system tests, and other work shared the machine. The first
  test needs its node to be the bottleneck, which it is not while its client waits for a core. For the second, that guess was wrong: it failed again without the compiler, from
  [a bug of the product](past-stall.md).
- **Fix.** The stages that need only processor time run after the system tests. After five runs of the load that start no
  threads, the first test also pauses its node for half of the time. Beside 12 busy loops on 4 cores, one or two such runs sufficed in each of 24 trials.
- **Cost.** A full run takes longer.
- **Another failure.** With `pytest -v` on a loaded machine, tests that fork failed without any output. The likely cause is that xdist then makes an extra remote call, after which execnet can
  run a worker's tests outside its main thread. A child of such a thread exits with status 1 in Python 3.11. The stages of `all` do not pass `-v`.

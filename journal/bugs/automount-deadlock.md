# A mount that the automounter started hung

**Found by** an independent tester (a model) of the connectors.

**Symptom.** The first access below an autofs key never returned.

**Cause.** autofs blocks every process outside the automounter's process group. The daemon left that group before it resolved its mount point.

**Fix.** The daemon calls `setsid` once the mount is attached.

**Cost.** None.

**Test.** `tests/system/regressions/kernels/test_automount_deadlock.py`, in `scripts/test kernels`.

# `splice` returned zeros after a truncation had become visible

**Found by** `test_calls_are_right_while_daemons_and_supervisors_are_killed`, on an overloaded machine.

**Symptom.** On a lagging mount, a `splice` returned zeros up to the end of the page, while an `ftruncate` on the same mount, whose result other calls had already shown, was about to return.

**Cause.** With the reply to a truncation, the daemon took the kernel's size for the new one. But the kernel sets it only when the caller runs. A READ in between got a padded page, which showed up to the old size.
No restart is involved: the simulator shows it without one.

**Fix.** After such a reply, the first READ of the last page reads the kernel's size, and waits until it has dropped. A first attempt asked `/proc` whether the caller had run, which cannot tell for an anonymous caller, and never ended in the model.

**Cost.** One `statx` for the first such READ after a truncation. The READ waits while the truncating thread gets no CPU.

**Test.** `LateCallerTest.SpliceShowsNoPaddingBeforeATruncationIsApplied`.

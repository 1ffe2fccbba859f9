# A truncation and a page fault blocked each other (3.13)

**Found by** independent testers (models), areas lagging and strict mounts.

**Symptom.** While two mounts resized a mapped file, all calls on it stalled for 10 s, and readers of the mapping got `SIGBUS` inside the file.

**Cause.** The truncating caller had its reply, and waited for a page that a READ had locked. That READ needed the kernel's size reduced, and the kernel ignores
each reduction until the truncation ends. The size was too large because an update had chosen it before its drop, which the truncation held back, and raised it
after the reply.

**Fix.** An update chooses its size again if a truncation was answered meanwhile, and that answer waits for the raises in flight. Other hosts can still grow and
shrink the file while the caller is blocked. The READ then fails after 500 ms, which unlocks its page, and the kernel repeats it.

**Cost.** None in the first case. In the second, a caller that gets no CPU for another 500 ms fails the repeated READ too, which is a `SIGBUS`.

**Test.** `tests/system/regressions/mount/test_truncation_blocks_page_fault.py` and `tests/system/regressions/mount/test_mapping_reader_sigbus.py`.

**What remains.** On a loaded machine, the lagging case of the first test still stalled for over 8 s in three of four runs, of which one preceded the 500 ms
timeout. Its cause is unknown, so that test is still expected to fail.

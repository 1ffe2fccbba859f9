# An atomic sync refuses the user's own directory of a foreign group (atomic_refuses_foreign_group)

- **Found by:** an independent tester (a model), in the area "tools".
- **Symptom:** `sync --atomic` fails and publishes nothing if it must keep a directory whose group the user is not in.
  Release 0.2.0 changed the group instead.
- **Cause:** A directory cannot be linked, so it is created again, and only root or a member can give it that group.
- **Fix:** None. Another group would change who has access, and moving the directory after the exchange would leave its
  paths missing meanwhile. The error now names the group as a possible cause. A third design was considered and not
  built: publish a copy with the user's group, and then exchange the original directory back in. The members of the real
  group would lose access in between, or for good after a kill, and changes through both directories would have to be merged.
- **Why no client can do it:** The user cannot create a second directory with that group, except below a set-group-ID directory that has it, and
  a non-member's `chmod` cannot set that bit. So the original itself must change trees at the instant of the exchange. That takes two renames in
  one step, which neither Linux nor a mutation offers. In the cluster, a new operation could. The behavior of 0.2.0 was not restored, because
  it silently gives the group's access to other users, while the refusal changes nothing.
- **Cost:** None.
- **Open:** change the directory's group with `chgrp`, or omit `--atomic`.
- **Test:** `tests/system/test_sync_concurrent_writes.py`: `test_user_keeps_an_own_directory_of_a_foreign_group`, a
  known bug.

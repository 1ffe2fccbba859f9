# Operands were misread (1.18)

Found by an independent tester (a model) of the copy tools, and by reviews of the command line.

**Symptom.** `rm '[old]'` removed `/old`. An empty operand of `clone` or `quota set` meant the root. `--keep 010` kept 8
snapshots, and an empty integer meant zero.

**Cause.** CLI11 splits a bracketed value of a repeatable option, and converts integers in base 0. Path resolution
treats an empty path as the root.

**Fix.** `run_command_line` escapes the bracket and requires decimal integers, once for all options of all commands.
`parse_cluster_operand` refuses an empty path.

**Cost.** Hexadecimal integers are refused, and so is `quorumfs:` without a slash.

**Test.** `tests/system/regressions/tools/test_rm_bracket_operand.py`,
`tests/system/regressions/tools/test_empty_operand_is_root.py`,
`tests/system/regressions/tools/test_numeric_options_misparsed.py`

# A precompiled header that ccache does not see

CI compiles the product in five configurations, and each source file spent about 1.8 s on parsing the standard library, Abseil and fmt.
Fourteen random source files took 73.9 s of CPU time without a precompiled header and 47.6 s with one, 36% less (`quick` preset, a loaded machine).

| Option | Verdict |
| --- | --- |
| `target_precompile_headers` | Not built. The header contains absolute paths and ccache hashes it, so checkouts share no objects. A cached header names files of a checkout that may be gone |
| Also the project's own headers | Not built. Every change of one would recompile everything |
| A wrapper in `CCACHE_PREFIX` | Chosen. ccache computes its key without the header, and runs the wrapper only after a miss |

Each build directory compiles its own header, in 3 s. `compile_commands.json` does not mention it, so clang-tidy needs no build and reports a missing include.

# The build failed on a fresh machine with LLVM 14 (3.1)

**Found by** an independent tester (a model) of the installation.

**Symptom.** `scripts/build` failed while archiving. Installing `llvm-19` afterwards did not repair the build directory.

**Cause.** Only the tests installed `llvm-19`. Without it CMake cached `llvm-ar` 14, which cannot read Clang 19's LTO objects.

**Fix.** `llvm-19` is a build package, and every configuration asks the compiler for its archiver, overriding the cache.

**Cost.** One more package for a build without tests.

**Test.** `tests/system/test_build.py`.

// The functions that libFuzzer calls.
#include "fuzz/fuzz_target.h"

namespace {

const quorumfs::FuzzTarget& get_target() {
  static const quorumfs::FuzzTarget target = quorumfs::create_fuzz_target();
  return target;
}

}  // namespace

// NOLINTBEGIN(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  get_target().run_input({reinterpret_cast<const char*>(data), size});
  return 0;
}

extern "C" size_t LLVMFuzzerCustomMutator(uint8_t* data, size_t size, size_t max_size,
                                          unsigned seed) {
  quorumfs::Random random(seed);
  char* const bytes = reinterpret_cast<char*>(data);
  return get_target().mutate_input({bytes, size}, random).copy(bytes, max_size);
}
// NOLINTEND(readability-identifier-naming)

#include "base/assert.h"

#include <cstdio>
#include <cstdlib>

namespace quorumfs {

void report_assertion_failure(const char* file, int line, const char* condition,
                              const std::string& details) {
  fmt::print(stderr, "{}:{}: assertion failed: {} {}\n", file, line, condition, details);
  std::abort();
}

}  // namespace quorumfs

#include "base/assert.h"

#include <cstdio>
#include <cstdlib>

#include "base/print.h"

namespace quorumfs {

void report_assertion_failure(const char* file, int line, const char* condition,
                              const std::string& details) {
  print_to(stderr, "{}:{}: assertion failed: {} {}\n", file, line, condition, details);
  std::abort();
}

}  // namespace quorumfs

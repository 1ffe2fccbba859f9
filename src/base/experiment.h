#pragma once

#include <cstdlib>

// The integer in the environment variable `name`, which selects a design under measurement.
#define QFS_EXPERIMENT(name, default_value)                                                        \
  ([] {                                                                                            \
    static const int value = std::getenv(#name) ? std::atoi(std::getenv(#name)) : (default_value); \
    return value;                                                                                  \
  }())

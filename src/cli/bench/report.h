#pragma once

#include "cli/bench/measurements.h"

namespace quorumfs::cli::bench {

// Prints a table, or the JSON object that docs/bench.md describes.
void print_report(const BenchOptions& options, const Measurements& measurements);

}  // namespace quorumfs::cli::bench

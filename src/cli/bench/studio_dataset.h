#pragma once

#include "base/random.h"
#include "cli/bench/workload.h"

namespace quorumfs::cli::bench {

// Returns contents of a log-normal size, with a median of 38 kB and a mean of 280 kB before it is
// divided by `size_divisor`.
FileContent make_studio_content(uint64_t seed, uint64_t size_divisor);

// A tree of assets with 32 files in each directory, spread evenly over seven levels. With the
// benchmark's directory and the tree's root, the paths of the files have 4 to 10 components.
class StudioDataset final : public Dataset {
 public:
  explicit StudioDataset(const BenchOptions& options);

  Location get_root() const override { return root_; }
  uint64_t get_part_count() const override;
  Location get_part_directory(uint64_t part) const override;
  std::vector<std::pair<std::string, FileContent>> list_part_files(uint64_t part) const override;

  uint64_t get_file_count() const { return file_count_; }

  // Draws a file with Zipf-distributed popularity. The popular ones are scattered over the tree.
  uint64_t draw_file(Random& random) const;

  static uint64_t get_part(uint64_t file);
  Location get_file_location(uint64_t file) const;
  FileContent get_file_content(uint64_t file) const;

  // Checks that `entries` are exactly the files and subdirectories of `part`.
  Status verify_listing(uint64_t part, const std::vector<DirectoryEntry>& entries) const;

 private:
  uint64_t get_end_file(uint64_t part) const;

  const uint64_t file_count_;
  const uint64_t size_divisor_;
  const Location root_;
};

}  // namespace quorumfs::cli::bench

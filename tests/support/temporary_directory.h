#pragma once

#include <cstdlib>
#include <filesystem>

#include "base/assert.h"

namespace quorumfs {

// A new directory that is removed with its contents on destruction.
class TemporaryDirectory {
 public:
  TemporaryDirectory() {
    std::string pattern = std::filesystem::temp_directory_path() / "quorumfs-test-XXXXXX";
    QFS_ASSERT(mkdtemp(pattern.data()) != nullptr, "errno={}", errno);
    path_ = pattern;
  }
  ~TemporaryDirectory() { std::filesystem::remove_all(path_); }

  const std::filesystem::path& get_path() const { return path_; }

 private:
  std::filesystem::path path_;
};

}  // namespace quorumfs

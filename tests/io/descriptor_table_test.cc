#include "io/descriptor_table.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

namespace quorumfs {
namespace {

long read_table_size() {
  std::ifstream status("/proc/self/status");
  long size = 0;
  for (std::string word; status >> word;) {
    if (word == "FDSize:") status >> size;
  }
  return size;
}

long count_open_descriptors() {
  return std::ranges::distance(std::filesystem::directory_iterator("/proc/self/fd"));
}

TEST(DescriptorTableTest, ReservationEnlargesTheTableAndLeavesNothingOpen) {
  const long open_count = count_open_descriptors();
  reserve_descriptors();
  EXPECT_GE(read_table_size(), std::min(sysconf(_SC_OPEN_MAX), 20'000L));
  EXPECT_EQ(count_open_descriptors(), open_count);
}

}  // namespace
}  // namespace quorumfs

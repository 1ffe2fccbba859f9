#include "cli/bench/studio_dataset.h"

#include <fmt/compile.h>

#include <cmath>
#include <numbers>

#include "client/path_access.h"

namespace quorumfs::cli::bench {
namespace {

constexpr double kMeanFileSize = 280'000;
constexpr double kLogSizeDeviation = 2;
constexpr double kMaxUndividedSize = kGiB;

// Part p lies on level p % 7, in column p / 7. Its parent is in half that column, one level up.
constexpr uint64_t kLevelCount = 7;
constexpr uint64_t kChildCount = 2;
constexpr uint64_t kFilesPerDirectory = 32;

// A prime above any file count, so that multiplying by it permutes the files.
constexpr uint64_t kScatterFactor = 11'400'714'819'323'198'549U;

std::string get_file_name(uint64_t file) { return fmt::format(FMT_COMPILE("asset-{}.dat"), file); }

std::string get_directory_name(uint64_t column) {
  return fmt::format(FMT_COMPILE("group-{}"), column);
}

}  // namespace

FileContent make_studio_content(uint64_t seed, uint64_t size_divisor) {
  // The Box-Muller transform, because std::normal_distribution differs between libraries.
  Random random(seed);
  const double radius = std::sqrt(-2 * std::log(1 - random.draw_fraction()));
  const double normal = radius * std::cos(2 * std::numbers::pi * random.draw_fraction());
  const double size =
      kMeanFileSize * std::exp(kLogSizeDeviation * (normal - kLogSizeDeviation / 2));
  return {seed, static_cast<uint64_t>(std::min(size, kMaxUndividedSize)) / size_divisor + 1};
}

StudioDataset::StudioDataset(const BenchOptions& options)
    : file_count_(options.file_count),
      size_divisor_(options.size_divisor),
      root_(client::make_location(
          fmt::format("{}/studio-{}-{}", options.directory, file_count_, size_divisor_))) {}

uint64_t StudioDataset::get_part_count() const { return get_part(file_count_ - 1) + 1; }

Location StudioDataset::get_part_directory(uint64_t part) const {
  static_assert(kChildCount == 2);
  Location location = root_;
  for (uint64_t height = part % kLevelCount + 1; height-- > 0;) {
    location = client::join_location(std::move(location),
                                     get_directory_name((part / kLevelCount) >> height));
  }
  return location;
}

std::vector<std::pair<std::string, FileContent>> StudioDataset::list_part_files(
    uint64_t part) const {
  std::vector<std::pair<std::string, FileContent>> files;
  for (uint64_t file = part * kFilesPerDirectory; file < get_end_file(part); ++file) {
    files.emplace_back(get_file_name(file), get_file_content(file));
  }
  return files;
}

uint64_t StudioDataset::draw_file(Random& random) const {
  // Rank r, from 1, is drawn with a probability proportional to log(1 + 1 / r), or about 1 / r.
  const auto rank =
      static_cast<uint64_t>(std::pow(static_cast<double>(file_count_ + 1), random.draw_fraction()));
  return static_cast<uint64_t>(static_cast<unsigned __int128>(rank) * kScatterFactor % file_count_);
}

uint64_t StudioDataset::get_part(uint64_t file) { return file / kFilesPerDirectory; }

Location StudioDataset::get_file_location(uint64_t file) const {
  return client::join_location(get_part_directory(get_part(file)), get_file_name(file));
}

FileContent StudioDataset::get_file_content(uint64_t file) const {
  return make_studio_content(derive_seed(0, file), size_divisor_);
}

Status StudioDataset::verify_listing(uint64_t part,
                                     const std::vector<DirectoryEntry>& entries) const {
  Checksum difference = 0;  // A sum, so that the order of the entries does not matter.
  for (const DirectoryEntry& entry : entries) difference += compute_checksum(entry.name);
  for (uint64_t file = part * kFilesPerDirectory; file < get_end_file(part); ++file) {
    difference -= compute_checksum(get_file_name(file));
  }
  const uint64_t child_level = part % kLevelCount + 1;
  for (uint64_t index = 0; index < kChildCount && child_level < kLevelCount; ++index) {
    const uint64_t column = part / kLevelCount * kChildCount + index;
    if (column * kLevelCount + child_level < get_part_count()) {
      difference -= compute_checksum(get_directory_name(column));
    }
  }
  if (difference == 0) return {};
  return make_error(ErrorCode::corruption, "wrong names in the listing: entry_count={}",
                    entries.size());
}

uint64_t StudioDataset::get_end_file(uint64_t part) const {
  return std::min((part + 1) * kFilesPerDirectory, file_count_);
}

}  // namespace quorumfs::cli::bench

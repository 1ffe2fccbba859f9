#include "cli/bench/asset_reader.h"

#include <sys/stat.h>

namespace quorumfs::cli::bench {
namespace {

// The shares of the reads. The rest, 25 of 70, reads whole files.
constexpr uint64_t kReadWeight = 70;
constexpr uint64_t kStatWeight = 30;
constexpr uint64_t kFailedLookupWeight = 10;
constexpr uint64_t kListWeight = 5;
// This fraction of reads checks the actor's latest changes instead of an asset.
constexpr double kOwnFileFraction = 0.1;

Status verify_attributes(const Result<Attributes>& actual, const ExpectedFile& expected) {
  if (!actual) return actual.error();
  const uint32_t expected_mode = S_IFREG | expected.permissions;
  if (actual->size == expected.content.size && actual->mode == expected_mode) return {};
  return make_error(
      ErrorCode::corruption,
      "wrong attributes: expected_size={} actual_size={} expected_mode={:o} actual_mode={:o}",
      expected.content.size, actual->size, expected_mode, actual->mode);
}

}  // namespace

AssetReader::AssetReader(const ActorContext& context, const StudioDataset& dataset,
                         const BenchOptions& options)
    : files_(context.files),
      dataset_(dataset),
      size_divisor_(options.size_divisor),
      mutation_fraction_(options.mutation_percent / 100),
      edit_fraction_(options.edit_percent / 100),
      random_(context.seed) {}

Task<Outcome> AssetReader::run_operation() {
  if (edit_fraction_ > 0 && random_.draw_bool(edit_fraction_)) return edit_file();
  if (random_.draw_bool(mutation_fraction_)) return run_mutation();
  const uint64_t choice = random_.draw_index(kReadWeight);
  if (choice < kStatWeight) return stat_file();
  if (choice < kStatWeight + kFailedLookupWeight) return stat_absent_file();
  if (choice < kStatWeight + kFailedLookupWeight + kListWeight) return list_directory();
  return read_file();
}

Task<Outcome> AssetReader::rename_entry(OperationType type, Location source, Location destination) {
  removed_location_ = std::move(source);
  co_return make_outcome(type, removed_location_,
                         co_await files_.rename_file(removed_location_, destination));
}

Task<Outcome> AssetReader::remove_entry(OperationType type, Location location) {
  removed_location_ = std::move(location);
  co_return make_outcome(
      type, removed_location_,
      co_await (type == OperationType::rmdir ? files_.remove_directory(removed_location_)
                                             : files_.unlink_file(removed_location_)));
}

ExpectedFile AssetReader::draw_readable_file() {
  if (random_.draw_bool(kOwnFileFraction)) {
    if (std::optional<ExpectedFile> file = draw_own_file()) return *std::move(file);
  }
  const uint64_t file = dataset_.draw_file(random_);
  return {dataset_.get_file_location(file), dataset_.get_file_content(file)};
}

Task<Outcome> AssetReader::stat_file() {
  const ExpectedFile file = draw_readable_file();
  const auto attributes = co_await files_.get_attributes(file.location);
  co_return make_outcome(OperationType::stat, file.location, verify_attributes(attributes, file));
}

Task<Outcome> AssetReader::stat_absent_file() {
  Location location = removed_location_;
  if (location.path.empty() || !random_.draw_bool(kOwnFileFraction)) {
    location = dataset_.get_file_location(dataset_.draw_file(random_));
    location.path += ".override";
  }
  const auto attributes = co_await files_.get_attributes(location);
  Status status;
  if (!attributes.has_error(ErrorCode::not_found)) {
    status = attributes ? Error{ErrorCode::corruption, "found a name that must not exist"}
                        : attributes.error();
  }
  co_return make_outcome(OperationType::failed_lookup, location, std::move(status));
}

Task<Outcome> AssetReader::list_directory() {
  const uint64_t part = StudioDataset::get_part(dataset_.draw_file(random_));
  const Location location = dataset_.get_part_directory(part);
  const auto entries = co_await files_.list_directory(location);
  co_return make_outcome(OperationType::list, location,
                         entries ? dataset_.verify_listing(part, *entries) : entries.error());
}

Task<Outcome> AssetReader::read_file() {
  const ExpectedFile file = draw_readable_file();
  co_return make_outcome(OperationType::read, file.location,
                         co_await files_.verify_file(file.location, file.content),
                         file.content.size);
}

// Writes the same contents again, so that the answers of all readers stay known.
Task<Outcome> AssetReader::edit_file() {
  const uint64_t file = random_.draw_index(dataset_.get_file_count());
  const Location location = dataset_.get_file_location(file);
  const FileContent content = dataset_.get_file_content(file);
  co_return make_outcome(OperationType::edit, location,
                         co_await files_.write_file(location, OpenMode::write, content),
                         content.size);
}

}  // namespace quorumfs::cli::bench

#include "replication/matching/anchor_index.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <bit>
#include <cstring>

#include "base/log.h"
#include "replication/matching/anchors.h"

namespace quorumfs::replication {
namespace {

constexpr const char* kDirectory = "anchors";

constexpr int kFieldBitCount = (128 - kFingerprintBitCount) / 2;  // Of the inode and the offset.
constexpr uint64_t kFieldMask = (uint64_t{1} << kFieldBitCount) - 1;
constexpr uint64_t kMemoryPerEntry = 24;
constexpr size_t kMaxPositionCount = 4;

constexpr Duration kSaveInterval = 100ms;
constexpr Duration kSyncInterval = 5s;

__uint128_t make_entry(uint64_t fingerprint, uint64_t inode, uint64_t offset) {
  return (__uint128_t{fingerprint} << kFieldBitCount | inode) << kFieldBitCount | offset;
}

uint64_t get_fingerprint(__uint128_t entry) { return entry >> (2 * kFieldBitCount); }

std::string make_path(size_t level_index, uint64_t generation_number) {
  return fmt::format("{}/{}-{}", kDirectory, level_index, generation_number);
}

absl::btree_set<__uint128_t> decode_entries(std::string_view bytes) {
  std::vector<__uint128_t> entries(bytes.size() / sizeof(__uint128_t));
  bytes.copy(reinterpret_cast<char*>(entries.data()), entries.size() * sizeof(__uint128_t));
  std::ranges::sort(entries);
  return {entries.begin(), entries.end()};
}

}  // namespace

AnchorIndex::AnchorIndex(Runtime& runtime, Disk& disk, uint64_t capacity)
    : runtime_(runtime),
      disk_(disk),
      generation_capacity_(std::max<uint64_t>(capacity / kMemoryPerEntry / kLevelCount / 2, 1)) {
  for (Level& level : levels_) {
    level = {std::make_shared<Generation>(1), std::make_shared<Generation>(0)};
  }
  tasks_.spawn(maintain_files());
}

void AnchorIndex::add_anchors(const fs::WrittenAnchors& written) {
  const uint64_t inode = to_underlying(written.file);
  if (inode > kFieldMask || written.offset > kFieldMask - UINT32_MAX) return;
  for (const auto [offset, fingerprint] : written.anchors) {
    const Entry entry = make_entry(fingerprint, inode, written.offset + offset);
    if (is_loaded_) {
      add_entry(entry);
    } else if (early_entries_.size() < generation_capacity_) {
      early_entries_.push_back(entry);
    }
  }
}

AnchorIndex::Positions AnchorIndex::find_positions(uint64_t fingerprint) const {
  Positions positions;
  for (const auto& generation : levels_[get_level_index(fingerprint)]) {
    const auto& entries = generation->entries;
    auto next = entries.upper_bound(make_entry(fingerprint, kFieldMask, kFieldMask));
    while (positions.size() < kMaxPositionCount && next != entries.begin()) {
      if (get_fingerprint(*--next) != fingerprint) break;
      const uint64_t inode = *next >> kFieldBitCount & kFieldMask;
      positions.push_back({InodeId{inode}, static_cast<uint64_t>(*next & kFieldMask)});
      next = entries.lower_bound(make_entry(fingerprint, inode, 0));
    }
  }
  return positions;
}

Task<> AnchorIndex::save_entries() {
  const auto lock = co_await save_mutex_.acquire();
  has_unsaved_entries_ = false;
  for (const std::string& path : std::exchange(obsolete_paths_, {})) {
    std::ignore = co_await disk_.remove_file(path);
  }
  for (size_t index = 0; index < kLevelCount; ++index) {
    for (const auto& generation : Level(levels_[index])) {
      const std::string path = make_path(index, generation->number);
      if (const Status status = co_await append_entries(path, *generation); !status) {
        QFS_LOG(debug, "cannot append to {}: {}", path, status.error());
      }
    }
  }
}

uint64_t AnchorIndex::get_entry_count() const {
  uint64_t count = 0;
  for (const Level& level : levels_) count += level[0]->entries.size() + level[1]->entries.size();
  return count;
}

size_t AnchorIndex::get_level_index(uint64_t fingerprint) {
  return std::min<size_t>(std::countr_zero(fingerprint) / 3, kLevelCount - 1);
}

void AnchorIndex::add_entry(Entry entry) {
  const size_t index = get_level_index(get_fingerprint(entry));
  auto& [newer, older] = levels_[index];
  if (newer->entries.size() >= generation_capacity_) {
    obsolete_paths_.push_back(make_path(index, older->number));
    older->unsaved_entries.clear();
    // Freeing the nodes would pause the event loop.
    std::ignore = runtime_.offload([entries = std::move(older->entries)]() mutable {
      entries.clear();
      return true;
    });
    older = std::exchange(newer, std::make_shared<Generation>(newer->number + 1));
  }
  if (!newer->entries.insert(entry).second) return;
  newer->unsaved_entries.push_back(entry);
  has_unsaved_entries_ = true;
  entry_added_.notify_all();
}

Task<> AnchorIndex::maintain_files() {
  co_await load_files();
  is_loaded_ = true;
  for (const Entry entry : std::exchange(early_entries_, {})) add_entry(entry);
  while (true) {
    while (!has_unsaved_entries_) co_await entry_added_.wait();
    for (auto count = kSyncInterval / kSaveInterval; count > 0; --count) {
      co_await runtime_.sleep_for(kSaveInterval);
      co_await save_entries();
    }
    co_await sync_files();
  }
}

Task<> AnchorIndex::load_files() {
  const auto names =
      (co_await disk_.list_directory(kDirectory)).value_or(std::vector<std::string>());
  absl::btree_set<std::pair<size_t, uint64_t>> files;  // The level and the generation.
  for (const std::string& name : names) {
    const std::pair<std::string, std::string> parts = absl::StrSplit(name, '-');
    size_t index = 0;
    uint64_t number = 0;
    if (absl::SimpleAtoi(parts.first, &index) && absl::SimpleAtoi(parts.second, &number) &&
        index < kLevelCount) {
      files.emplace(index, number);
      levels_[index][0]->number = std::max(levels_[index][0]->number, number);
      levels_[index][1]->number = levels_[index][0]->number - 1;
    }
  }
  for (const auto& [index, number] : files) {
    const std::string path = make_path(index, number);
    const uint64_t age = levels_[index][0]->number - number;
    if (age > 1) {
      obsolete_paths_.push_back(path);
    } else if (const Status status = co_await load_generation(path, *levels_[index][age]);
               !status) {
      QFS_LOG(warning, "cannot read {}: {}", path, status.error());
    }
  }
}

Task<Status> AnchorIndex::load_generation(std::string path, Generation& generation) {
  const auto file = QFS_CO_TRY(co_await disk_.open_file(std::move(path), {}));
  const uint64_t size =
      std::min(QFS_CO_TRY(co_await file->get_size()), generation_capacity_ * sizeof(Entry));
  const Buffer bytes = QFS_CO_TRY(co_await file->read(0, size));
  generation.entries = co_await runtime_.offload([bytes] { return decode_entries(bytes.view()); });
  generation.file_size = align_down(bytes.size(), sizeof(Entry));
  co_return {};
}

// After a failure, the entries are only in memory.
Task<Status> AnchorIndex::append_entries(std::string path, Generation& generation) {
  const std::vector<Entry> entries = std::exchange(generation.unsaved_entries, {});
  if (entries.empty()) co_return {};
  if (!generation.file) {
    generation.file = QFS_CO_TRY(co_await disk_.open_file(std::move(path), {.create = true}));
  }
  const Buffer bytes = Buffer::copy_from(
      {reinterpret_cast<const char*>(entries.data()), entries.size() * sizeof(Entry)});
  QFS_CO_TRY(co_await generation.file->write(generation.file_size, {bytes}));
  generation.file_size += bytes.size();
  generation.needs_sync = true;
  co_return {};
}

Task<> AnchorIndex::sync_files() {
  for (const Level& level : std::array(levels_)) {
    for (const auto& generation : level) {
      if (std::exchange(generation->needs_sync, false)) {
        std::ignore = co_await generation->file->sync();
      }
    }
  }
}

}  // namespace quorumfs::replication

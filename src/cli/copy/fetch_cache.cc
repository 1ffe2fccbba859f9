#include "cli/copy/fetch_cache.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdlib>
#include <filesystem>

#include "cli/copy/metadata_copier.h"
#include "io/blocking_io.h"

namespace quorumfs::cli {
namespace {

constexpr uint64_t kSlotCount = 1 << 20;
constexpr const char* kFileName = "fetched-listings-2";  // Another layout needs another name.

struct Slot {
  ListingRecord record;
  WallTime time;
  Checksum checksum = 0;  // Of both, with the key as the seed.
};

template <typename T>
Checksum hash_object(const T& object, uint64_t seed) {
  static_assert(std::has_unique_object_representations_v<T>);
  return compute_checksum({reinterpret_cast<const char*>(&object), sizeof object}, seed);
}

off_t get_slot_offset(Checksum key) { return static_cast<off_t>(key % kSlotCount * sizeof(Slot)); }

std::filesystem::path find_cache_directory() {
  // NOLINTBEGIN(concurrency-mt-unsafe): no thread changes the environment.
  const char* cache_home = std::getenv("XDG_CACHE_HOME");
  const char* home = std::getenv("HOME");
  // NOLINTEND(concurrency-mt-unsafe)
  if (cache_home != nullptr && *cache_home == '/') return cache_home;
  return home != nullptr && *home == '/' ? std::filesystem::path(home) / ".cache" : "";
}

}  // namespace

void ListingDigest::add_entry(const TreeFile& entry) {
  const Attributes model = get_retainable_attributes(entry.attributes);
  const bool is_regular = S_ISREG(model.mode);
  if (model.has_xattrs || !(is_regular ? model.link_count == 1 : S_ISDIR(model.mode))) sum_.reset();
  if (!sum_) return;
  static const uint32_t own_gid = getegid();
  const std::array<uint64_t, 5> fields{
      model.mode, model.uid, model.gid == kAnyGroup ? own_gid : model.gid,
      is_regular ? model.size : 0,
      static_cast<uint64_t>(model.modify_time.time_since_epoch().count())};
  *sum_ += hash_object(fields, compute_checksum(entry.get_name()));
}

std::unique_ptr<FetchCache> FetchCache::open_user_cache(Checksum scope, WallTime now,
                                                        Duration max_age) {
  std::filesystem::path directory = find_cache_directory();
  if (directory.empty()) return nullptr;
  directory /= "quorumfs";
  std::error_code error;
  std::filesystem::create_directories(directory, error);
  auto file = open_descriptor(directory / kFileName, O_RDWR | O_CREAT | O_NOFOLLOW);
  struct stat status{};
  if (!file || fstat(file->get(), &status) != 0 || status.st_uid != geteuid()) return nullptr;
  return std::unique_ptr<FetchCache>(new FetchCache(std::move(*file), scope, now, max_age));
}

std::optional<ListingRecord> FetchCache::find_record(InodeId parent,
                                                     std::string_view relative_path) const {
  const Checksum key = compute_key(parent, relative_path);
  Slot slot;
  if (pread(file_.get(), &slot, sizeof slot, get_slot_offset(key)) != sizeof slot ||
      slot.checksum != hash_object(slot.record, hash_object(slot.time, key)) ||
      slot.time < min_time_ || slot.time > now_) {
    return std::nullopt;
  }
  return slot.record;
}

void FetchCache::put_record(InodeId parent, std::string_view relative_path,
                            const ListingRecord& record) const {
  const Checksum key = compute_key(parent, relative_path);
  const Slot slot{record, now_, hash_object(record, hash_object(now_, key))};
  std::ignore = pwrite(file_.get(), &slot, sizeof slot, get_slot_offset(key));
}

Checksum FetchCache::compute_key(InodeId parent, std::string_view relative_path) const {
  return compute_checksum(relative_path, hash_object(parent, scope_));
}

}  // namespace quorumfs::cli

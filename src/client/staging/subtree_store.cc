#include "client/staging/subtree_store.h"

#include <absl/container/flat_hash_set.h>

#include "btree/key_range.h"
#include "fs/schema/reader.h"
#include "protocol/acl.h"
#include "protocol/queries.h"

namespace quorumfs::client {
namespace {

constexpr uint64_t kRecordMemoryOverhead = 128;

struct InodeKey {
  InodeId inode{};
  fs::InodePart part{};
  fs::KeyParser suffix;
};

std::optional<InodeKey> parse_inode_key(std::string_view key) {
  fs::KeyParser parser(key);
  if (parser.read_integer<fs::KeySpace>() != fs::KeySpace::inode) return std::nullopt;
  const auto inode = parser.read_integer<InodeId>();
  const auto part = parser.read_integer<fs::InodePart>();
  return InodeKey{inode, part, parser};
}

absl::string_view to_map_key(std::string_view key) { return {key.data(), key.size()}; }

}  // namespace

uint64_t SubtreeStore::ListedHashes::find_end(uint64_t hash) const {
  const auto next = ends.upper_bound(hash);
  return next == ends.begin() ? hash : std::max(hash, std::prev(next)->second);
}

void SubtreeStore::ListedHashes::add_range(uint64_t begin, uint64_t end) {
  auto range = ends.upper_bound(begin);
  if (range != ends.begin() && std::prev(range)->second >= begin) --range;
  for (; range != ends.end() && range->first <= end; range = ends.erase(range)) {
    begin = std::min(begin, range->first);
    end = std::max(end, range->second);
  }
  ends.emplace(begin, end);
}

const SubtreeStore::KnownInode* SubtreeStore::find_inode(InodeId inode) const {
  const auto entry = inodes_.find(inode);
  return entry == inodes_.end() ? nullptr : &entry->second;
}

Attributes SubtreeStore::read_attributes(InodeId inode) {
  return fs::Reader(*this).get_inode(inode).value().get_attributes();
}

bool SubtreeStore::is_empty_directory(InodeId directory) {
  return fs::Reader(*this).get_inode(directory).value().directory.value().entry_count == 0;
}

Status SubtreeStore::add_records(const SubtreeRecords& answer) {
  absl::flat_hash_set<InodeId> new_inodes;
  for (const auto& [key, value] : answer.records) {
    std::optional<InodeKey> parsed = parse_inode_key(key);
    if (!parsed) return make_error(ErrorCode::corruption, "not a record of an inode");
    const InodeId id = parsed->inode;
    if (parsed->part == fs::InodePart::attributes && !inodes_.contains(id)) {
      std::optional<fs::Inode> inode = fs::Reader(*this).decode_value<fs::Inode>(value);
      if (!inode) return make_error(ErrorCode::corruption, "malformed inode: inode={}", id);
      if (id == root_) root_parent_ = std::exchange(inode->primary_link, {}).directory;
      Encoder encoder;
      fs::encode_record(encoder, *inode);
      put_record(key, encoder.take_pending_bytes());
      inodes_[id].has_all_xattrs = inode->xattr_bytes == 0;
      new_inodes.insert(id);
    } else if (parsed->part == fs::InodePart::entry) {
      const KnownInode* directory = find_inode(id);
      const uint64_t hash = parsed->suffix.read_integer();
      if (directory != nullptr && !directory->is_created &&
          listed_hashes_[id].find_end(hash) == hash) {
        put_record(key, value);
      }
    } else if (parsed->part == fs::InodePart::xattr && new_inodes.contains(id)) {
      put_record(key, value);
    }
  }
  for (const auto& [directory, begin_hash, end_hash] : answer.ranges) {
    listed_hashes_[directory].add_range(begin_hash, end_hash);
  }
  return {};
}

void SubtreeStore::apply_changes(const btree::ChangeSet& change_set, uint64_t change_number) {
  for (const btree::RecordChange& change : fs::select_changes(change_set, fs::KeySpace::inode)) {
    const KnownInode created{.is_created = true};
    inodes_.try_emplace(parse_inode_key(change.key)->inode, created).first->second.change_number =
        change_number;
    put_record(change.key, change.value);
  }
}

void SubtreeStore::put_record(std::string_view key, std::optional<std::string_view> value) {
  const auto [record, is_new] = records_.try_emplace(std::string(key));
  if (!is_new) memory_size_ -= kRecordMemoryOverhead + record->second.size();
  if (!value) {
    records_.erase(record);
    return;
  }
  record->second = *value;
  memory_size_ += kRecordMemoryOverhead + value->size();
}

void SubtreeStore::add_miss(InodeId directory, uint64_t hash) {
  if (miss_) return;
  miss_.emplace();
  const auto listed = listed_hashes_.find(directory);
  if (listed == listed_hashes_.end() || !listed->second.is_unavailable) {
    miss_->query = {directory, hash};
  }
}

bool SubtreeStore::check_key(std::string_view key) {
  std::optional<InodeKey> parsed = parse_inode_key(key);
  if (!parsed) return true;
  const KnownInode* inode = find_inode(parsed->inode);
  if (inode == nullptr) {
    add_miss(parsed->inode, 0);
    return false;
  }
  // A file is fetched only while it has one link.
  if (inode->is_created || parsed->part == fs::InodePart::attributes ||
      parsed->part == fs::InodePart::link) {
    return true;
  }
  if (parsed->part == fs::InodePart::entry) {
    const uint64_t hash = parsed->suffix.read_integer();
    if (listed_hashes_[parsed->inode].find_end(hash) != hash) return true;
    add_miss(parsed->inode, hash);
    return false;
  }
  if (parsed->part == fs::InodePart::xattr &&
      (inode->has_all_xattrs || is_acl_name(parsed->suffix.read_string()))) {
    return true;
  }
  if (!miss_) miss_.emplace();
  return false;
}

std::optional<btree::RecordView> SubtreeStore::find_record(std::string_view key) {
  if (!check_key(key)) return std::nullopt;
  const auto record = records_.find(to_map_key(key));
  if (record == records_.end()) return std::nullopt;
  return btree::RecordView{key, record->second};
}

// No scan of the filesystem's operations leaves the part of an inode in which it begins.
void SubtreeStore::scan_records(std::string_view begin, std::string_view end, Visitor visitor) {
  std::optional<InodeKey> parsed = parse_inode_key(begin);
  if (!parsed || !check_key(begin)) return;
  uint64_t end_hash = kEndOfDirectory;
  if (parsed->part == fs::InodePart::entry && !find_inode(parsed->inode)->is_created) {
    end_hash = listed_hashes_[parsed->inode].find_end(parsed->suffix.read_integer());
  }
  const fs::Key listed_end = fs::make_key(parsed->inode, fs::InodePart::entry, end_hash);
  const bool ends_early = end_hash != kEndOfDirectory && btree::is_before_end(listed_end, end);
  if (ends_early) end = listed_end;
  for (auto record = records_.lower_bound(to_map_key(begin));
       record != records_.end() && btree::is_before_end(record->first, end); ++record) {
    if (!visitor({record->first, record->second})) return;
  }
  if (ends_early) add_miss(parsed->inode, end_hash);
}

}  // namespace quorumfs::client

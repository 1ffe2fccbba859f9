#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include "btree/record_source.h"
#include "protocol/exclusive_lease.h"

namespace quorumfs::client {

// The inode records of one leased subtree, with the changes that are not committed yet. It has all
// records of the inodes that it has created. Of the others it has what query::ReadSubtree has
// returned, and any other read is a miss. The other key spaces read as empty.
class SubtreeStore final : public btree::RecordSource {
 public:
  struct KnownInode {
    bool is_created = false;
    bool has_all_xattrs = false;
    uint64_t change_number = 0;  // Of its last change in the ChangeStream.
  };

  struct Miss {
    std::optional<query::ReadSubtree> query;  // Empty if no query can supply the records.
  };

  explicit SubtreeStore(InodeId root) : root_(root) {}

  const KnownInode* find_inode(InodeId inode) const;

  // Both need a known inode.
  Attributes read_attributes(InodeId inode);
  bool is_empty_directory(InodeId directory);

  // The record of the root has no parent, so that each walk upward ends there.
  InodeId get_root_parent() const { return root_parent_; }
  uint64_t get_memory_size() const { return memory_size_; }

  // Adds those records that are not known yet, and so have no local change.
  Status add_records(const SubtreeRecords& answer);
  // No later miss of `directory` has a query.
  void mark_unavailable(InodeId directory) { listed_hashes_[directory].is_unavailable = true; }

  void apply_changes(const btree::ChangeSet& change_set, uint64_t change_number);

  // Returns and clears the first miss.
  std::optional<Miss> take_miss() { return std::exchange(miss_, std::nullopt); }

  // No PathCache has reached this txid, so none is used.
  Txid get_txid() const override { return UINT64_MAX / 2; }
  std::optional<btree::RecordView> find_record(std::string_view key) override;
  void scan_records(std::string_view begin, std::string_view end, Visitor visitor) override;
  bool has_misses() const override { return miss_.has_value(); }
  Task<Status> load_misses() override { co_return ErrorCode::not_supported; }

 private:
  // The name hashes of a directory whose entries are known.
  struct ListedHashes {
    // Returns `hash` itself if it is not listed.
    uint64_t find_end(uint64_t hash) const;
    void add_range(uint64_t begin, uint64_t end);

    absl::btree_map<uint64_t, uint64_t> ends;  // Of disjoint ranges, by their beginnings.
    bool is_unavailable = false;
  };

  // Records a miss and returns false unless `key` and the keys that extend it are known.
  bool check_key(std::string_view key);
  void add_miss(InodeId directory, uint64_t hash);
  void put_record(std::string_view key, std::optional<std::string_view> value);

  const InodeId root_;
  InodeId root_parent_{};
  absl::btree_map<std::string, std::string> records_;
  absl::flat_hash_map<InodeId, KnownInode> inodes_;
  absl::flat_hash_map<InodeId, ListedHashes> listed_hashes_;
  uint64_t memory_size_ = 0;
  std::optional<Miss> miss_;
};

}  // namespace quorumfs::client

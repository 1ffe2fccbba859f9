#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include "btree/tree_reader.h"

namespace quorumfs::fs {

// Every version that the records got in the transactions after one root, for the key spaces that
// queries read. It grows on demand, and the PastRoots of all those transactions share it.
class ChangeIndex {
 public:
  explicit ChangeIndex(btree::PinnedRoot root) : root_(std::move(root)), txid_(root_->txid) {}

  Txid get_txid() const { return txid_; }
  uint64_t get_memory_size() const { return memory_size_; }

  // Copies from `change_set`, which is the transaction after get_txid().
  void add_changes(const btree::ChangeSet& change_set);

 private:
  friend class PastRoot;
  friend class PastRootReader;

  struct Version {
    std::optional<btree::RecordView> get_record(std::string_view key) const;

    std::optional<std::string> value;  // nullopt if the record is deleted.
    Txid txid = 0;
  };

  using Versions = absl::InlinedVector<Version, 1>;  // Oldest first.

  // Returns null if the record is at `txid` as it is in the root.
  static const Version* find_version(const Versions& versions, Txid txid);

  const btree::PinnedRoot root_;
  Txid txid_;
  absl::btree_map<std::string, Versions> changes_;
  uint64_t memory_size_ = 0;
};

// The files at a txid that needs no root of its own: an earlier root, and the changes from there to
// that txid. The key spaces that only full copies need stay as they are in that root.
class PastRoot {
 public:
  explicit PastRoot(btree::PinnedRoot root)
      : index_(std::make_shared<ChangeIndex>(std::move(root))), txid_(index_->txid_) {}
  PastRoot(std::shared_ptr<const ChangeIndex> index, Txid txid);

  Txid get_txid() const { return txid_; }
  const btree::PinnedRoot& get_base_root() const { return index_->root_; }

  // Like btree::compute_range_digest. `range` has an end.
  Task<Result<Digest>> compute_range_digest(Runtime& runtime, btree::Tree& tree,
                                            btree::KeyRange range) const;

 private:
  friend class PastRootReader;

  std::shared_ptr<const ChangeIndex> index_;
  Txid txid_;
};

// Use one for each operation, like a btree::TreeReader.
class PastRootReader final : public btree::RecordSource {
 public:
  using KeyVisitor =
      absl::FunctionRef<bool(std::string_view, const std::optional<btree::RecordView>&)>;

  PastRootReader(btree::Tree& tree, const PastRoot& root)
      : root_(root), tree_reader_(tree, root.get_base_root()) {}

  Txid get_txid() const override { return root_.txid_; }
  std::optional<btree::RecordView> find_record(std::string_view key) override;
  void scan_records(std::string_view begin, std::string_view end, Visitor visitor) override;
  bool has_misses() const override { return tree_reader_.has_misses(); }
  Task<Status> load_misses() override { return tree_reader_.load_misses(); }

  // Like scan_records, but also visits the deleted keys, so that `visitor` can bound the work.
  void scan_keys(std::string_view begin, std::string_view end, KeyVisitor visitor);

 private:
  const PastRoot& root_;
  btree::TreeReader tree_reader_;
};

}  // namespace quorumfs::fs

#pragma once

#include "btree/page_loader.h"
#include "btree/record_source.h"
#include "btree/tree.h"

namespace quorumfs::btree {

// Reads a Tree. Construction allocates nothing. Use one reader per operation, because it keeps the
// pages that it loaded in memory.
class TreeReader final : public RecordSource {
 public:
  // Reads `root`, or if that is null the live tree, which may advance at each suspension.
  explicit TreeReader(Tree& tree, PinnedRoot root = nullptr,
                      PageAccess access = PageAccess::exclusive);

  Txid get_txid() const override;
  std::optional<RecordView> find_record(std::string_view key) override;
  void scan_records(std::string_view begin, std::string_view end, Visitor visitor) override;
  bool has_misses() const override;
  Task<Status> load_misses() override;

 private:
  const Root& get_root() const;
  bool is_root_valid() const;

  TreeState& state_;
  PinnedRoot root_;
  PageLoader loader_;
};

}  // namespace quorumfs::btree

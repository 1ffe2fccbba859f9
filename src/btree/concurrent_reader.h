#pragma once

#include <absl/container/inlined_vector.h>

#include <memory_resource>

#include "btree/page.h"
#include "btree/tree_reader.h"
#include "io/stage.h"

namespace quorumfs::btree {

// Reads a Tree for the coroutine of a Stage, on either of its threads, while the loop applies
// transactions. So the reads of the live tree do not all see one txid. They are exact for each key
// that no transaction after get_txid() changes, and undefined for the others: the caller must have
// those transactions' changes, and read them from there. It must not be in use during Tree::reset
// or while a DiffReceiver exists.
class ConcurrentReader final : public RecordSource {
 public:
  // Reads the snapshot at `snapshot_txid`, which must not be deleted while this object is in use,
  // or without one the live tree. Returns nullptr if there is no such snapshot.
  static std::unique_ptr<ConcurrentReader> open(Tree& tree, Stage& stage,
                                                std::optional<Txid> snapshot_txid = std::nullopt);
  ~ConcurrentReader() override;

  // That of the tree when this reader was opened.
  Txid get_txid() const override { return txid_; }
  std::optional<RecordView> find_record(std::string_view key) override;
  void scan_records(std::string_view begin, std::string_view end, Visitor visitor) override;
  bool has_misses() const override { return !misses_.empty(); }

  // The loop loads the pages. The coroutine then returns to the thread that it was on.
  Task<Status> load_misses() override;

 private:
  // It holds keys and no page numbers, because the loop may free a page before it handles the miss.
  struct Miss {
    std::string key;
    std::optional<std::string> scan_end;
  };

  // The key at `index` of `page` is the end of a leaf's range.
  struct LeafEnd {
    Frame* frame = nullptr;  // Null for the last leaf.
    size_t index = 0;
  };

  // Copies of consecutive records of a scan.
  struct Batch {
    absl::InlinedVector<RecordView, 8> records;
    std::string_view next_key;  // Empty at the end of the scan.
  };

  ConcurrentReader(Tree& tree, Stage& stage, Txid txid, std::optional<PageNumber> snapshot_root)
      : tree_(tree), stage_(stage), txid_(txid), snapshot_root_(snapshot_root) {}

  Frame* find_leaf(std::string_view key, LeafEnd& leaf_end);
  bool read_batch(std::string_view begin, std::string_view end, size_t max_count, Batch& batch);
  std::string_view copy_bytes(std::string_view bytes);
  Task<Status> load_pages();

  Tree& tree_;
  Stage& stage_;
  const Txid txid_;
  const std::optional<PageNumber> snapshot_root_;
  std::pmr::monotonic_buffer_resource arena_{8 * kKiB};
  std::vector<Miss> misses_;
  std::unique_ptr<TreeReader> loader_;  // Belongs to the loop, and holds the loaded pages.
};

}  // namespace quorumfs::btree

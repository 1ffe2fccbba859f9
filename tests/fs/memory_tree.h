#pragma once

#include <map>

#include "base/random.h"
#include "fs/schema/source_opener.h"

namespace quorumfs::fs {

// Records and snapshots in memory, whose sources report misses at random.
class MemoryTree {
 public:
  using Records = std::map<std::string, std::string, std::less<>>;

  explicit MemoryTree(double miss_probability) : miss_probability_(miss_probability) {}

  std::unique_ptr<btree::RecordSource> open_source(Txid snapshot = kNewestRoot);
  SourceOpener get_opener() {
    return [this](Txid snapshot) { return open_source(snapshot); };
  }

  void apply_changes(const btree::ChangeSet& change_set);

  Txid get_txid() const { return txid_; }
  Records& get_records() { return records_; }
  size_t get_load_count() const { return load_count_; }

 private:
  class Source;

  double miss_probability_;
  Random random_{1};
  size_t load_count_ = 0;
  Txid txid_ = 0;
  Records records_;
  std::map<Txid, Records> snapshots_;
};

}  // namespace quorumfs::fs

#pragma once

#include "btree/record_source.h"
#include "replication/cache/range_filler.h"

namespace quorumfs::replication {

// Reads the newest transaction of a RangeCache. A key outside the readable ranges is a miss.
class CacheReader final : public btree::RecordSource {
 public:
  // Readers without a `filler` cannot load their misses. Several threads may use one each while the
  // cache's loop is blocked.
  CacheReader(RangeCache& cache, RangeFiller* filler) : cache_(cache), filler_(filler) {}

  Txid get_txid() const override { return cache_.get_txid(); }
  std::optional<btree::RecordView> find_record(std::string_view key) override;
  void scan_records(std::string_view begin, std::string_view end, Visitor visitor) override;
  bool has_misses() const override { return !missed_keys_.empty(); }
  Task<Status> load_misses() override;

 private:
  // Records a miss if it returns null.
  const RecordRange* find_readable_range(std::string_view key);

  RangeCache& cache_;
  RangeFiller* const filler_;
  std::vector<std::string> missed_keys_;
  RangeCache::Pin pin_;
};

}  // namespace quorumfs::replication

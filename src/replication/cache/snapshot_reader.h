// The records of snapshots on a cache node. A range of the live tree serves each snapshot since its
// last change, so only the ranges that have changed since a snapshot are fetched from it.
#pragma once

#include <list>
#include <memory>

#include "btree/record_source.h"
#include "replication/cache/range_filler.h"

namespace quorumfs::replication {

// Keeps those ranges in memory, for the snapshots that were read most recently.
class SnapshotRanges {
 public:
  static constexpr size_t kMaxSnapshotCount = 16;

  explicit SnapshotRanges(uint64_t capacity) : capacity_(capacity) {}

  // Returns null unless a range of the snapshot was fetched.
  std::shared_ptr<RangeCache> find_ranges(Txid snapshot_txid);
  std::shared_ptr<RangeCache> add_ranges(Txid snapshot_txid);

  void clear_ranges() { snapshots_.clear(); }
  uint64_t get_size() const;
  const RangeCache::UseNumbers& get_use_numbers() const { return *use_numbers_; }

 private:
  const uint64_t capacity_;
  const std::shared_ptr<RangeCache::UseNumbers> use_numbers_ =
      std::make_shared<RangeCache::UseNumbers>();
  std::list<std::pair<Txid, std::shared_ptr<RangeCache>>> snapshots_;  // The last used is first.
};

// Reads the snapshot at `txid`, which `live_ranges` must have reached.
class SnapshotReader final : public btree::RecordSource {
 public:
  SnapshotReader(Txid txid, RangeCache& live_ranges, RangeFiller& filler, SnapshotRanges& snapshots)
      : txid_(txid),
        live_ranges_(live_ranges),
        filler_(filler),
        snapshots_(snapshots),
        own_ranges_(snapshots.find_ranges(txid)) {}

  Txid get_txid() const override { return txid_; }
  std::optional<btree::RecordView> find_record(std::string_view key) override;
  void scan_records(std::string_view begin, std::string_view end, Visitor visitor) override;
  bool has_misses() const override { return !absent_keys_.empty() || !changed_keys_.empty(); }
  Task<Status> load_misses() override;

 private:
  // Records a miss if it returns null.
  const RecordRange* find_valid_range(std::string_view key);
  Task<Status> load_changed_range(std::string key);

  const Txid txid_;
  RangeCache& live_ranges_;
  RangeFiller& filler_;
  SnapshotRanges& snapshots_;
  std::shared_ptr<RangeCache> own_ranges_;  // Its txid, and those of its ranges, are zero.
  std::vector<std::string> absent_keys_;    // Their live range is not readable.
  std::vector<std::string> changed_keys_;   // Their live range is newer than the snapshot.
  RangeCache::Pin live_pin_;
  RangeCache::Pin own_pin_;
};

}  // namespace quorumfs::replication

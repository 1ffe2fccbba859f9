#include "fs/maintenance/invariant_checker.h"

#include <absl/container/flat_hash_set.h>
#include <dirent.h>

#include "base/text.h"
#include "chunk/chunk_codec.h"
#include "fs/operations/chunk_references.h"
#include "fs/operations/directory_entries.h"
#include "fs/operations/quotas.h"
#include "fs/operations/totals.h"
#include "fs/schema/extents.h"
#include "fs/schema/path_resolution.h"
#include "io/background_work.h"

namespace quorumfs::fs {
namespace {

constexpr size_t kSliceRecordCount = 256;
constexpr size_t kMaxKnownAncestorCount = 1'000'000;

using InodeSet = absl::flat_hash_set<InodeId>;

// What the records of one inode add up to.
struct InodeTally {
  Inode inode;
  uint64_t secondary_link_count = 0;
  uint64_t entry_count = 0;
  uint64_t subdirectory_count = 0;
  uint64_t xattr_bytes = 0;
  uint64_t allocated_size = 0;
  uint64_t extent_end = 0;
  uint64_t hidden_extent_end = 0;
  Totals totals;
};

// All that passes from one slice to the next. Two multisets that must be equal are compared by the
// sums of their elements' hashes: one side adds to a balance, and the other subtracts.
struct CheckState {
  std::string next_key = std::string(1, '\0');  // Empty after the last record.
  std::optional<InodeTally> tally;
  Volume counted;
  uint64_t reference_balance = 0;   // Extents, and the reference counts of chunks.
  uint64_t deadlist_balance = 0;    // Dead chunks, and the deadlist.
  uint64_t compaction_balance = 0;  // Partial extents and sparse chunks, and their keys.
  uint64_t segment_balance = 0;     // Chunks, and the counters of segments.
  uint64_t orphan_balance = 0;      // Inodes without links, and the orphan queue.
  InvariantReport report;
};

// Returns `count` times the hash of `element`.
template <typename T>
uint64_t hash_element(const T& element, uint64_t count = 1) {
  return (compute_checksum(encode_to_string(element)) | 1) * count;
}

// The hash of a sum of usages is the sum of their hashes.
template <typename Id>
uint64_t hash_usage(const Id& id, uint64_t count, uint64_t size) {
  return hash_element(id, count) + hash_element(hash_element(id), size);
}

class SliceChecker {
 public:
  SliceChecker(btree::RecordSource& source, const TotalsByDirectory& unsettled,
               InodeSet& known_ancestors, CheckState state)
      : reader_(source),
        unsettled_(unsettled),
        known_ancestors_(known_ancestors),
        state_(std::move(state)) {}

  CheckState check_slice() {
    const std::string begin = std::exchange(state_.next_key, {});
    const uint64_t end_count = state_.report.record_count + kSliceRecordCount;
    reader_.get_source().scan_records(begin, {}, [&](const btree::RecordView& record) {
      if (state_.report.record_count == end_count) {
        state_.next_key = record.key;
        return false;
      }
      ++state_.report.record_count;
      check_record(record);
      return true;
    });
    if (state_.next_key.empty()) check_volume();
    if (const Status& status = reader_.get_status(); !status) add_problem("{}", status.error());
    return std::move(state_);
  }

 private:
  template <typename... Arguments>
  void add_problem(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    if (state_.report.problems.size() == kMaxProblemCount || reader_.get_source().has_misses()) {
      return;
    }
    state_.report.problems.push_back(fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  // An `inode` of zero stands for the volume.
  void compare_count(std::string_view name, uint64_t stored, uint64_t counted, InodeId inode = {}) {
    if (stored == counted) return;
    add_problem("wrong {} of {}: stored={} counted={}", name,
                inode == InodeId{} ? "the volume" : fmt::format("inode {}", inode), stored,
                counted);
  }

  void check_record(const btree::RecordView& record) {
    KeyParser key(record.key);
    switch (key.read_integer<KeySpace>()) {
      case KeySpace::inode:
        return check_inode_record(key, record.value);
      case KeySpace::totals:
        return check_totals_owner(key.read_integer<InodeId>());
      case KeySpace::snapshot:
        ++state_.counted.snapshot_count;
        return;
      case KeySpace::session:
        ++state_.counted.session_count;
        return;
      case KeySpace::segment:
        return check_segment(record.value);
      case KeySpace::chunk:
        return check_chunk(record);
      case KeySpace::dead_chunk:
        state_.deadlist_balance -= hash_element(record.key);
        return;
      case KeySpace::partial_extent:
      case KeySpace::sparse_chunk:
        state_.compaction_balance -= hash_element(record.key);
        return;
      case KeySpace::orphan:
        key.read_integer<Txid>();
        [[fallthrough]];
      case KeySpace::open_orphan:
        state_.orphan_balance -= hash_element(key.read_integer<InodeId>());
        return;
      default:
        return;
    }
  }

  void check_totals_owner(InodeId id) {
    if (!reader_.has_record(make_key(id, InodePart::attributes))) {
      add_problem("totals without an inode: inode={}", id);
    }
  }

  void check_inode_record(KeyParser key, std::string_view value) {
    const auto id = key.read_integer<InodeId>();
    const auto part = key.read_integer<InodePart>();
    if (part == InodePart::attributes) return begin_inode(id, value);
    if (!state_.tally || state_.tally->inode.id != id) {
      finish_inode();
      if (!reader_.has_record(Key(KeySpace::job, JobKind::delete_records, id))) {
        add_problem("record without an inode: inode={} part={}", id, to_underlying(part));
      }
    }
    if (part == InodePart::extent) check_extent(id, key.read_integer(), value);
    if (!state_.tally) return;

    InodeTally& tally = *state_.tally;
    if (part == InodePart::link) {
      ++tally.secondary_link_count;
      check_link(id, {key.read_integer<InodeId>(), key.read_integer()});
    } else if (part == InodePart::xattr) {
      key.read_string();
      tally.xattr_bytes += value.size() + (key.read_integer() == 0 ? kRecordOverhead : 0);
    } else if (part == InodePart::entry) {
      const uint64_t name_hash = key.read_integer();
      for (const StoredEntry& entry :
           reader_.decode_value<EntryBucket>(value).value_or(EntryBucket())) {
        check_entry(tally, name_hash, entry);
      }
    }
  }

  void begin_inode(InodeId id, std::string_view value) {
    finish_inode();
    std::optional<Inode> inode = reader_.decode_value<Inode>(value);
    if (!inode) return;
    inode->id = id;
    state_.tally = InodeTally{*inode};
    ++state_.counted.inode_count;
    if (inode->is_orphan()) {
      state_.counted.orphan_bytes += inode->allocated_size;
      state_.orphan_balance += hash_element(id);
      return;
    }
    if (id != kRootInode) check_link(id, inode->primary_link);
    if (inode->is_directory()) check_ancestors(id);
  }

  // Stops at an ancestor that an earlier walk has covered, so the depth of a tree costs nothing.
  // Inodes are checked in ascending order, so the lowest of a cycle finds that cycle.
  void check_ancestors(InodeId id) {
    if (reader_.get_source().has_misses()) return;  // The slice will be repeated.
    std::vector<InodeId> later_ancestors;
    const Status status = visit_ancestors(reader_, id, [&](const Inode& ancestor) {
      if (ancestor.id < id || known_ancestors_.contains(ancestor.id)) return false;
      if (ancestor.id > id) later_ancestors.push_back(ancestor.id);
      return true;
    });
    if (!status) return add_problem("unreachable directory: inode={} cause={}", id, status.error());
    if (known_ancestors_.size() > kMaxKnownAncestorCount) known_ancestors_.clear();
    known_ancestors_.insert(later_ancestors.begin(), later_ancestors.end());
  }

  void check_link(InodeId id, const Link& link) {
    const std::optional<StoredEntry> entry = find_linked_entry(reader_, link);
    if (entry && entry->inode == id) return;
    add_problem("link without an entry: inode={} directory={} offset={}", id, link.directory,
                link.entry_offset);
  }

  void check_entry(InodeTally& tally, uint64_t name_hash, const StoredEntry& entry) {
    const Link link{tally.inode.id, entry.get_offset(name_hash)};
    const auto reject_entry = [&](std::string_view cause) {
      add_problem("entry {}: directory={} name={} inode={}", cause, link.directory,
                  escape_bytes(entry.name), entry.inode);
    };
    ++tally.entry_count;
    const NameKey name_key = tally.inode.make_name_key(entry.name);
    if (hash_name(name_key.get_text()) != name_hash) reject_entry("with a wrong hash");
    if (!tally.inode.is_directory() || tally.inode.is_orphan()) reject_entry("outside the tree");
    const Result<Inode> child = reader_.get_inode(entry.inode);
    if (!child || child->is_orphan()) return reject_entry("without an inode");
    if (IFTODT(child->mode) != entry.file_type) reject_entry("with a wrong file type");

    if (child->primary_link != link) {
      const Key key = make_key(child->id, InodePart::link, link.directory, link.entry_offset);
      if (child->is_directory() || !reader_.has_record(key)) reject_entry("without a link");
      return;
    }
    tally.totals += get_own_totals(*child);
    if (!child->is_directory()) return;
    ++tally.subdirectory_count;
    tally.totals += read_exact_totals(child->id);
  }

  void check_extent(InodeId id, uint64_t end, std::string_view value) {
    const Extent extent{end, reader_.decode_value<ExtentValue>(value).value_or(ExtentValue())};
    const auto reject_extent = [&](std::string_view cause) {
      add_problem("extent {}: inode={} end={} size={}", cause, id, end, extent.get_size());
    };
    if (const ChunkRange* range = extent.get_chunk_range()) {
      state_.reference_balance += hash_usage(range->chunk.id, 1, range->size);
      expect_compaction_key(find_partial_extent_key({*range, id, end}));
      const auto record = find_chunk(reader_.get_source(), range->chunk.id).value_or(std::nullopt);
      if (!record || record->chunk != range->chunk) reject_extent("without a chunk");
      if (!chunk::check_range(*range)) reject_extent("exceeds its chunk");
    } else {
      state_.counted.inline_bytes += extent.get_size();
    }
    if (!state_.tally) return;

    InodeTally& tally = *state_.tally;
    tally.allocated_size += extent.get_size();
    const bool is_hidden = is_extent_hidden(extent, read_pending_punches(reader_, tally.inode));
    uint64_t& previous_end = is_hidden ? tally.hidden_extent_end : tally.extent_end;
    if (extent.get_size() > end - std::exchange(previous_end, end)) reject_extent("overlaps");
    if (end > tally.inode.size && !is_hidden) reject_extent("exceeds its file");
  }

  void expect_compaction_key(const std::optional<Key>& key) {
    if (key) state_.compaction_balance += hash_element<std::string_view>(*key);
  }

  Totals read_exact_totals(InodeId directory) {
    Totals totals = read_settled_totals(reader_, directory);
    if (const auto delta = unsettled_.find(directory); delta != unsettled_.end()) {
      totals += delta->second;
    }
    return totals;
  }

  void finish_inode() {
    const std::optional<InodeTally> tally = std::exchange(state_.tally, std::nullopt);
    if (!tally) return;
    const Inode& inode = tally->inode;
    const uint64_t own_link_count = inode.is_orphan() ? 0 : inode.is_directory() ? 2 : 1;
    compare_count("link_count", inode.link_count,
                  own_link_count + tally->secondary_link_count + tally->subdirectory_count,
                  inode.id);
    compare_count("allocated_size", inode.allocated_size, tally->allocated_size, inode.id);
    compare_count("xattr_bytes", inode.xattr_bytes, tally->xattr_bytes, inode.id);
    state_.counted.inline_bytes += tally->xattr_bytes;
    if (inode.is_directory()) finish_directory(*tally);
  }

  void finish_directory(const InodeTally& tally) {
    const InodeId id = tally.inode.id;
    const Totals totals = read_exact_totals(id);
    compare_count("entry_count", tally.inode.directory->entry_count, tally.entry_count, id);
    compare_count("xattr_byte_count", totals.xattr_byte_count, tally.totals.xattr_byte_count, id);
    compare_count("byte_count", totals.byte_count, tally.totals.byte_count, id);
    compare_count("file_count", totals.file_count, tally.totals.file_count, id);
    compare_count("directory_count", totals.directory_count, tally.totals.directory_count, id);
    if (!tally.inode.directory->has_quota) return;

    ++state_.counted.quota_count;
    const Quota quota = read_quota(reader_, id);
    Totals usage{.byte_count = tally.totals.xattr_byte_count};
    compare_count("quota byte_count", quota.usage.byte_count, (usage += tally.totals).byte_count,
                  id);
    compare_count("quota file_count", quota.usage.file_count, tally.totals.file_count, id);
  }

  void check_segment(std::string_view value) {
    const auto segment = reader_.decode_value<SegmentRecord>(value).value_or(SegmentRecord());
    state_.segment_balance += hash_usage(segment.id, segment.chunk_count, segment.stored_bytes);
  }

  void check_chunk(const btree::RecordView& view) {
    const Result<ChunkRecord> record = decode_chunk_record(view.key, view.value);
    if (!record) return add_problem("malformed chunk record: {}", record.error());
    const ChunkReference& chunk = record->chunk;
    expect_compaction_key(find_sparse_chunk_key(*record));
    state_.reference_balance -=
        hash_usage(chunk.id, record->reference_count, record->referenced_size);
    state_.segment_balance -= hash_usage(chunk.id.segment, 1, chunk.stored_size);
    if (record->reference_count != 0) {
      state_.counted.live_chunk_bytes += chunk.stored_size;
      return;
    }
    state_.counted.dead_chunk_bytes += chunk.stored_size;
    state_.deadlist_balance += hash_element<std::string_view>(
        Key(KeySpace::dead_chunk, record->death_txid, chunk.id.segment, chunk.id.offset));
  }

  void check_volume() {
    finish_inode();
    const Volume stored = reader_.read_volume();
    const Volume& counted = state_.counted;
    compare_count("inode_count", stored.inode_count, counted.inode_count);
    compare_count("live_chunk_bytes", stored.live_chunk_bytes, counted.live_chunk_bytes);
    compare_count("dead_chunk_bytes", stored.dead_chunk_bytes, counted.dead_chunk_bytes);
    compare_count("inline_bytes", stored.inline_bytes, counted.inline_bytes);
    compare_count("orphan_bytes", stored.orphan_bytes, counted.orphan_bytes);
    compare_count("session_count", stored.session_count, counted.session_count);
    compare_count("snapshot_count", stored.snapshot_count, counted.snapshot_count);
    compare_count("quota_count", stored.quota_count, counted.quota_count);
    if (state_.reference_balance != 0) add_problem("reference counts differ from the extents");
    if (state_.deadlist_balance != 0) add_problem("the deadlist differs from the dead chunks");
    if (state_.compaction_balance != 0) add_problem("compaction keys differ from the extents");
    if (state_.segment_balance != 0) add_problem("segment counters differ from the chunks");
    if (state_.orphan_balance != 0) add_problem("the orphan queue differs from the orphans");
  }

  Reader reader_;
  const TotalsByDirectory& unsettled_;
  InodeSet& known_ancestors_;  // They are reachable, which no repetition of a slice changes.
  CheckState state_;
};

}  // namespace

Task<Status> check_invariants(Runtime& runtime,
                              std::function<std::unique_ptr<btree::RecordSource>()> open_root,
                              InvariantReport& report) {
  std::unique_ptr<btree::RecordSource> source = open_root();
  // If the journal is unusable, the slices report the cause and the totals that are then wrong.
  const TotalsByDirectory unsettled = QFS_CO_TRY(co_await btree::run_read(*source, [&] {
    Reader reader(*source);
    return Result<TotalsByDirectory>(
        compute_unsettled_totals(reader).value_or(TotalsByDirectory()));
  }));
  InodeSet known_ancestors;
  for (CheckState state; !state.next_key.empty();) {
    co_await yield_to_foreground(runtime);
    source = open_root();
    state = QFS_CO_TRY(co_await btree::run_read(*source, [&] {
      return Result<CheckState>(
          SliceChecker(*source, unsettled, known_ancestors, state).check_slice());
    }));
    report = state.report;
  }
  co_return {};
}

}  // namespace quorumfs::fs

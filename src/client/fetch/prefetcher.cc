#include "client/fetch/prefetcher.h"

#include <sys/stat.h>

namespace quorumfs::client {
namespace {

// The bytes that a query for one name takes in both directions, and those of an entry in a batch.
constexpr uint64_t kQuerySize = 400;
constexpr uint64_t kEntrySize = 128;
constexpr uint64_t kScanCost = 8;  // Charges the time of a plan, for each inode that it visits.

// A miss moves its own bytes too, so it earns less than a hit.
constexpr uint64_t kMissFactor = 1;
constexpr uint64_t kHitFactor = 3;
constexpr uint64_t kListedFactor = 8;
constexpr int64_t kInitialCredit = 512 * kKiB;
constexpr int64_t kMaxCredit = 8 * kMiB;
constexpr int64_t kMinBatchCredit = 16 * kKiB;
// Misses earn a fraction while this many prefetched inodes exceed a multiple of the used ones. That
// is more than a walk keeps ahead of its caller.
constexpr size_t kMaxWastedCount = 4 * kMaxFetchedInodeCount;
constexpr size_t kFetchedCountPerUse = 4;
constexpr uint64_t kWastefulMissDivisor = 16;
// On a busy loop, a batch delays all callers. Reads in no known order then earn so little that they
// must use nearly all that was fetched. See journal/busy-mount.md.
constexpr double kBusyUtilization = 0.4;
constexpr uint64_t kBusyDivisor = 8;
// After this pause, the next caller may be of another kind.
constexpr Duration kMaxUseInterval = 2s;

constexpr size_t kMaxBatchCount = 4;
constexpr size_t kMaxFollowUpCount = 3;
constexpr size_t kMaxBatchFileCount = 256;
constexpr size_t kMaxDepth = 64;
constexpr int64_t kPlansPerWindow = 4;
// Reads in no known order miss all the time, so each pays for only a part of a plan.
constexpr size_t kScannedCountPerRead = 8;
constexpr size_t kMaxSkippedPlanCount = 32;
// A lookup brings the file's data while few of the files that were looked up have stayed unread. A
// tiny file costs about as much as another query, so it is worth a lower chance of a read.
constexpr size_t kMaxUnreadLookupCount = 2;
constexpr uint32_t kMaxLookupDataSize = 128 * kKiB;
constexpr size_t kMaxTinyUnreadLookupCount = 16;
constexpr uint32_t kMaxTinyDataSize = kKiB;
constexpr Duration kMaxArrivalWait = 250ms;

// All that is ahead of a caller must fit in the caches, with room to spare.
PlanLimits get_plan_limits(const InodeCache& cache, const FileReader& reader) {
  const size_t inode_count =
      std::clamp<size_t>(cache.get_capacity() / (8 * kKiB), 1, kMaxFetchedInodeCount);
  return {inode_count, std::min(inode_count, kMaxBatchFileCount),
          std::min<uint64_t>(reader.get_capacity() / 16, kMaxFetchedDataSize)};
}

void increment_count(uint8_t& count) { count += count < UINT8_MAX ? 1 : 0; }

uint64_t get_prefetched_size(const FetchedInode& file) {
  return std::min(file.extents_end, kMaxPrefetchedFileSize);
}

}  // namespace

Prefetcher::Prefetcher(Runtime& runtime, InodeCache& cache, FileReader& reader, Source& source)
    : runtime_(runtime),
      cache_(cache),
      reader_(reader),
      source_(source),
      limits_(get_plan_limits(cache, reader)),
      credit_(kInitialCredit) {}

void Prefetcher::record_lookup_hit(InodeId directory, InodeId child) {
  CachedInode* file = cache_.peek_inode(child);
  if (file == nullptr || !std::exchange(file->usage.has_unused_attributes, false)) return;
  record_hit(kHitFactor * kQuerySize, 1);
  enter_directory(directory);
  count_hits(metadata_stream_, {directory, file->usage.offset}, 1);
}

uint32_t Prefetcher::record_lookup_miss(InodeId directory, std::string_view name) {
  if (!source_.may_fetch(directory)) return 0;
  record_miss(kMissFactor * kQuerySize);
  enter_directory(directory);
  if (CachedInode* parent = cache_.peek_inode(directory); parent && count_miss(*parent)) {
    metadata_stream_.countdown = 0;
    const NameKey key(name, parent->attributes.is_case_insensitive());
    count_hits(metadata_stream_, {directory, DirectoryNames::get_first_offset(key)}, 0);
  }
  if (recent_read_count_ < 2) return 0;
  if (unread_lookup_count_ < kMaxUnreadLookupCount) return kMaxLookupDataSize;
  return unread_lookup_count_ < kMaxTinyUnreadLookupCount ? kMaxTinyDataSize : 0;
}

void Prefetcher::record_lookup_answer(std::span<const FetchedInode> inodes) {
  if (inodes.empty() || !S_ISREG(inodes.back().attributes.mode)) return;
  ++unread_lookup_count_;
  CachedInode* file = cache_.peek_inode(inodes.back().attributes.inode);
  if (file != nullptr) file->usage.has_requested_data = inodes.back().extents_end > 0;
}

void Prefetcher::record_listing(InodeId directory, size_t entry_count, bool is_miss) {
  CachedInode* listed = cache_.peek_inode(directory);
  if (listed == nullptr) return;
  InodeUsage& usage = listed->usage;
  usage.was_listed = true;
  usage.last_file_offset = usage.last_directory_offset = 0;
  if (!std::exchange(usage.has_unused_contents, false) && !is_miss) return;
  const uint64_t size = kQuerySize + entry_count * kEntrySize;
  is_miss ? record_miss(kHitFactor * size) : record_hit(kListedFactor * size, entry_count + 1);
  enter_directory(directory);
  if (is_miss) metadata_stream_.countdown = 0;
  count_hits(metadata_stream_, {directory}, entry_count + 1);
}

void Prefetcher::record_coverage(InodeId directory, bool is_walked) {
  CachedInode* covered = cache_.peek_inode(directory);
  if (covered == nullptr) return;
  covered->usage.is_skipped = false;
  covered->usage.was_listed |= is_walked;
  increment_count(covered->usage.miss_count);
  add_credit(kMinBatchCredit);
  metadata_stream_.countdown = 0;
  count_hits(metadata_stream_, {directory}, 0);
}

void Prefetcher::record_read(const Attributes& file) {
  CachedInode* read = cache_.peek_inode(file.inode);
  if (read == nullptr || read->attributes != file) return;
  InodeUsage& usage = read->usage;
  const bool was_prefetched = std::exchange(usage.has_unused_contents, false);
  const bool is_miss = std::exchange(usage.has_requested_data, false) || needs_data(file);
  usage.is_skipped = false;
  CachedInode* directory = cache_.peek_inode(usage.parent);
  if ((!is_miss && !was_prefetched) || directory == nullptr) return;

  const uint64_t size = kQuerySize + std::min(file.size, kMaxPrefetchedFileSize);
  const uint64_t factor = is_miss ? kMissFactor : kHitFactor;
  const uint64_t credit =
      (directory->usage.was_listed && recent_read_count_ > 0 ? kListedFactor : factor) * size;
  is_miss ? record_miss(credit) : record_hit(credit, 1);
  ++recent_read_count_;
  unread_lookup_count_ = 0;
  const bool is_second_read = directory->usage.last_file_offset != 0;
  record_step(*directory, directory->usage.last_file_offset, usage.offset);
  enter_directory(usage.parent);
  if (is_miss) {
    const bool continues_walk = recent_read_count_ > 1 && order_.is_known();
    if (!is_second_read && !continues_walk) return;
    data_stream_.countdown = 0;
  }
  count_hits(data_stream_, {usage.parent, usage.offset}, 1);
}

// A caller whose order is unknown may be one that reads at random, which a batch must not delay.
bool Prefetcher::is_arriving(InodeId inode) {
  if (!is_in_flight(inode)) return false;
  const CachedInode* cached = cache_.peek_inode(inode);
  const CachedInode* parent = cached != nullptr ? cache_.peek_inode(cached->usage.parent) : nullptr;
  return order_.is_known() || (parent != nullptr && parent->usage.was_listed);
}

Task<> Prefetcher::wait_for_arrival(InodeId inode) {
  const MonotonicTime deadline = runtime_.get_time() + kMaxArrivalWait;
  while (is_in_flight(inode)) {
    if (!co_await runtime_.wait_until(batch_finished_, deadline)) break;
  }
}

void Prefetcher::record_hit(uint64_t credit, size_t inode_count) {
  add_credit(credit);
  wasted_count_ -= std::min(wasted_count_, inode_count * kFetchedCountPerUse);
}

void Prefetcher::record_miss(uint64_t credit) {
  add_credit(wasted_count_ < kMaxWastedCount ? credit : credit / kWastefulMissDivisor);
}

void Prefetcher::add_credit(uint64_t size) {
  const MonotonicTime now = runtime_.get_time();
  if (now - std::exchange(last_use_time_, now) > kMaxUseInterval) {
    credit_ = std::min(credit_, kInitialCredit);
    recent_read_count_ = wasted_count_ = 0;
  }
  if (!order_.is_known() && runtime_.get_utilization() > kBusyUtilization) size /= kBusyDivisor;
  credit_ = std::min<int64_t>(credit_ + size, kMaxCredit);
}

void Prefetcher::enter_directory(InodeId directory) {
  const CachedInode* child = cache_.peek_inode(directory);
  for (size_t depth = 0; child != nullptr && depth < kMaxDepth; ++depth) {
    CachedInode* parent = cache_.peek_inode(child->usage.parent);
    if (parent == nullptr || parent->usage.last_directory_offset == child->usage.offset) return;
    record_step(*parent, parent->usage.last_directory_offset, child->usage.offset);
    increment_count(parent->usage.entered_count);
    child = parent;
  }
}

void Prefetcher::record_step(const CachedInode& directory, uint64_t& last_offset, uint64_t offset) {
  const uint64_t previous_offset = std::exchange(last_offset, offset);
  if (!directory.names || previous_offset == offset) return;
  const DirectoryNames::ChildMap& children = directory.names->get_children();
  const auto previous = children.find(previous_offset);
  const auto next = children.find(offset);
  if (previous != children.end() && next != children.end()) order_.record_step(*previous, *next);
}

// Returns true if further misses in `directory` are likely.
bool Prefetcher::count_miss(CachedInode& directory) {
  increment_count(directory.usage.miss_count);
  return directory.usage.miss_count > 1 || directory.usage.was_listed;
}

void Prefetcher::count_hits(Stream& stream, DirectoryCursor position, size_t hit_count) {
  stream.position = position;
  stream.countdown -= static_cast<int64_t>(hit_count);
  if (stream.countdown > 0) return;
  if (stream.skipped_plan_count > 0 && !order_.is_known()) {
    --stream.skipped_plan_count;
    return;
  }
  stream.follow_up_count = 0;
  start_batch(stream);
}

void Prefetcher::start_batch(Stream& stream) {
  if (credit_ < kMinBatchCredit || batch_count_ == kMaxBatchCount ||
      !source_.may_fetch(stream.position.directory)) {
    return;
  }
  const auto listing_credit = static_cast<uint64_t>(stream.includes_data ? credit_ / 4 : credit_);
  PlanLimits limits{std::min<size_t>(limits_.max_inode_count, listing_credit / kEntrySize)};
  if (stream.includes_data) {
    limits.max_data_size = std::min(limits_.max_data_size, credit_ - listing_credit);
    limits.max_file_count = std::min<size_t>(limits_.max_file_count, credit_ / (2 * kEntrySize));
  }
  PrefetchPlan plan = plan_prefetch(cache_, *this, order_, stream.position, limits);
  credit_ -= static_cast<int64_t>(plan.scanned_count * kScanCost);
  stream.countdown = static_cast<int64_t>(plan.ahead_count + plan.files.size()) / kPlansPerWindow;
  if (plan.directories.empty() && plan.files.empty()) {
    if (stream.includes_data) {
      stream.skipped_plan_count =
          std::min(plan.scanned_count / kScannedCountPerRead, kMaxSkippedPlanCount);
    }
    return;
  }

  const size_t inode_count =
      std::min<size_t>(plan.files.size() + (plan.directories.empty() ? 0 : limits.max_inode_count),
                       kMaxFetchedInodeCount);
  const auto reserved_credit = static_cast<int64_t>(plan.data_size + inode_count * kEntrySize);
  credit_ -= reserved_credit;
  ++batch_count_;
  pending_inodes_.insert(plan.files.begin(), plan.files.end());
  for (const DirectoryCursor& cursor : plan.directories) pending_inodes_.insert(cursor.directory);
  tasks_.spawn(run_batch(stream,
                         {.directories = std::move(plan.directories),
                          .files = std::move(plan.files),
                          .max_inode_count = static_cast<uint32_t>(inode_count),
                          .is_recursive = plan.is_recursive},
                         reserved_credit));
}

Task<> Prefetcher::run_batch(Stream& stream, query::FetchInodes query, int64_t reserved_credit) {
  const auto inodes = co_await source_.fetch_inodes(query);
  --batch_count_;
  for (const InodeId file : query.files) pending_inodes_.erase(file);
  for (const DirectoryCursor& cursor : query.directories) pending_inodes_.erase(cursor.directory);
  batch_finished_.notify_all();
  if (!inodes || inodes->empty()) co_return;
  credit_ += reserved_credit - static_cast<int64_t>(mark_unused(query, *inodes));
  wasted_count_ = std::min(wasted_count_ + inodes->size(), 2 * kMaxWastedCount);
  if (!stream.includes_data) stream.countdown += std::ssize(*inodes) / kPlansPerWindow;
  // The new names may lead to files, and to further directories.
  if (!query.directories.empty() && ++stream.follow_up_count <= kMaxFollowUpCount) {
    start_batch(stream);
  }
}

// Returns the cost of `inodes`.
uint64_t Prefetcher::mark_unused(const query::FetchInodes& query,
                                 std::span<const FetchedInode> inodes) {
  const absl::flat_hash_set<InodeId> files(query.files.begin(), query.files.end());
  uint64_t cost = kQuerySize;
  for (const FetchedInode& inode : inodes) {
    cost += kEntrySize + get_prefetched_size(inode);
    const InodeId id = inode.attributes.inode;
    CachedInode* cached = cache_.peek_inode(id);
    if (cached == nullptr) continue;
    InodeUsage& usage = cached->usage;
    if (files.contains(id)) {
      reader_.prefetch_chunks(inode, kMaxPrefetchedFileSize);
      usage.is_skipped = needs_data(inode.attributes);
      usage.has_unused_contents = !usage.is_skipped;
    } else if (inode.entries) {
      // Own changes may have overtaken the answer, as in `rm -r`, and no lease covers hard links.
      const auto is_untracked_file = [this](const DirectoryEntry& entry) {
        return !S_ISDIR(entry.file_type) && !source_.is_tracked(entry.inode);
      };
      const std::vector<DirectoryEntry>& entries = inode.entries->entries;
      usage.is_skipped =
          cached->attributes != inode.attributes ||
          std::ranges::count_if(entries, is_untracked_file) > std::ssize(entries) / 4;
      usage.has_unused_contents = true;
    } else {
      usage.has_unused_attributes = true;
    }
  }
  return cost;
}

}  // namespace quorumfs::client

#include "client/fetch/prefetch_plan.h"

#include <sys/stat.h>

#include <algorithm>

#include "protocol/permissions.h"

namespace quorumfs::client {
namespace {

using Child = WalkOrder::Child;

constexpr size_t kMaxDepth = 64;
constexpr size_t kMaxScannedCount = 16384;
constexpr size_t kMaxSelectedCount = 2048;  // Of the files or subdirectories of one directory.
constexpr size_t kSampleCount = 8;
constexpr size_t kAssumedEntryCount = 8;  // Of a directory that is not cached.
// The next batch starts when fewer than this many are ahead of the caller.
constexpr size_t kAheadBatchCount = 2;

class Planner {
 public:
  Planner(InodeCache& cache, PlanContext& context, const WalkOrder& order, const PlanLimits& limits)
      : cache_(cache), context_(context), order_(order), limits_(limits) {}

  // An ancestor is part of the walk if the caller has listed it, or entered two subdirectories.
  PrefetchPlan continue_walk(DirectoryCursor position) {
    visit_directory(position, /*is_resumed=*/true, 0);
    const CachedInode* directory = cache_.peek_inode(position.directory);
    for (size_t depth = 0; directory != nullptr && depth < kMaxDepth && !is_finished(); ++depth) {
      const InodeUsage& child = directory->usage;
      directory = cache_.peek_inode(child.parent);
      if (directory != nullptr &&
          (directory->usage.was_listed || directory->usage.entered_count > 1)) {
        visit_directory({child.parent, child.offset}, /*is_resumed=*/true, 0);
      }
    }
    return std::move(plan_);
  }

 private:
  bool includes_data() const { return limits_.max_file_count > 0; }

  // Whether the credential is. It disregards what an ACL grants.
  bool is_permitted(const Attributes& file, uint32_t access_mask) const {
    return cache_.is_root_allowed() ||
           (get_squashed_access(file.get_permissions(), {}) & access_mask) == access_mask;
  }

  bool is_finished() const {
    const size_t batch_count =
        plan_.directories.empty() && plan_.files.empty() ? kAheadBatchCount : 2 * kAheadBatchCount;
    if (plan_.scanned_count >= kMaxScannedCount ||
        plan_.directories.size() * kAssumedEntryCount >= limits_.max_inode_count) {
      return true;
    }
    if (!includes_data()) return plan_.ahead_count >= batch_count * limits_.max_inode_count;
    return is_full_ || plan_.ahead_count >= batch_count * limits_.max_file_count ||
           ahead_size_ >= batch_count * limits_.max_data_size;
  }

  void visit_directory(DirectoryCursor position, bool is_resumed, size_t depth) {
    if (!context_.may_fetch(position.directory)) return;
    const CachedInode* directory = cache_.peek_inode(position.directory);
    if (directory != nullptr && !is_permitted(directory->attributes, R_OK | X_OK)) return;
    const DirectoryNames* names = directory != nullptr ? directory->names.get() : nullptr;
    if (context_.is_in_flight(position.directory)) {
      plan_.ahead_count += kAssumedEntryCount;
    } else if (const auto offset = find_missing_page(position, names)) {
      plan_.directories.push_back({position.directory, *offset});
      // The node would also list the subdirectories that the caller has left behind.
      if (is_resumed && directory != nullptr && directory->usage.entered_count > 0) {
        plan_.is_recursive = false;
      }
    }
    if (names == nullptr) return;
    plan_.scanned_count += 1 + names->get_children().size() / kSampleCount;

    const InodeUsage& usage = directory->usage;
    if (includes_data()) {
      for (const Child* file :
           select_children(*names, S_IFREG, is_resumed, usage.last_file_offset)) {
        if (is_finished()) return;
        visit_file(file->second.inode);
      }
    } else if (!is_resumed && usage.has_unused_contents) {
      plan_.ahead_count += names->get_children().size();
    }
    if (depth == kMaxDepth) return;
    for (const Child* child :
         select_children(*names, S_IFDIR, is_resumed, usage.last_directory_offset)) {
      if (is_finished()) return;
      visit_directory({child->second.inode}, /*is_resumed=*/false, depth + 1);
    }
  }

  void visit_file(InodeId inode) {
    ++plan_.scanned_count;
    const CachedInode* file = cache_.peek_inode(inode);
    if (file == nullptr || file->usage.is_skipped || !is_permitted(file->attributes, R_OK)) return;
    const uint64_t size = std::min(file->attributes.size, kMaxPrefetchedFileSize);
    const bool is_in_flight = context_.is_in_flight(inode);
    if (is_in_flight || !context_.needs_data(file->attributes)) {
      if (!is_in_flight && !file->usage.has_unused_contents) return;
      ++plan_.ahead_count;
      ahead_size_ += size;
    } else if (file->usage.has_unused_contents && !order_.is_known()) {
      is_full_ = true;  // Its last prefetch was evicted unread, so more would only evict used data.
    } else if (plan_.data_size + size <= limits_.max_data_size) {
      plan_.files.push_back(inode);
      plan_.data_size += size;
      is_full_ = plan_.files.size() == limits_.max_file_count;
    } else {
      is_full_ = size <= limits_.max_data_size;
    }
  }

  // Returns where the listing of the directory should continue, if it should.
  std::optional<uint64_t> find_missing_page(DirectoryCursor position, const DirectoryNames* names) {
    // Another fetch would add as little as the last one.
    const LeasedDirectory* leased = cache_.find_leased_directory(position.directory);
    if (leased != nullptr && leased->is_complete() && (names != nullptr || !includes_data()) &&
        cache_.peek_inode(position.directory)->usage.is_skipped) {
      return std::nullopt;
    }
    if (names == nullptr || !context_.is_tracked(position.directory)) return 0;
    const uint64_t first_unknown_offset = names->find_unknown_offset(0);
    if (first_unknown_offset == 0) return context_.get_listing_offset(position.directory);
    const DirectoryNames::ChildMap& children = names->get_children();
    const uint64_t offset = children.size() > limits_.max_inode_count ? position.begin_offset : 0;
    const auto first_child = children.lower_bound(offset);
    if (lacks_attributes(first_child, children.end(), leased)) return offset;
    if (first_unknown_offset == kEndOfDirectory) return std::nullopt;

    // The names of a huge directory do not all fit, so only those near the caller are fetched.
    const uint64_t unknown_offset = names->find_unknown_offset(offset);
    if (unknown_offset == kEndOfDirectory) return first_unknown_offset;
    size_t ahead_count = 0;
    for (auto child = first_child; child != children.end() && child->first < unknown_offset;
         ++child) {
      if (++ahead_count < kAheadBatchCount * limits_.max_inode_count) continue;
      plan_.ahead_count += includes_data() ? 0 : ahead_count;
      return std::nullopt;
    }
    return unknown_offset;
  }

  // An own change may have removed the name since the listing.
  static bool may_be_covered(const LeasedDirectory& directory, const Child& child) {
    if (S_ISDIR(child.second.file_type) && directory.reach <= kFilesReach) return false;
    return !directory.is_complete() || directory.has_name(child.second.name);
  }

  // The children may have been evicted, or have lost their watch or lease.
  bool lacks_attributes(DirectoryNames::ChildMap::const_iterator child,
                        DirectoryNames::ChildMap::const_iterator end,
                        const LeasedDirectory* leased) {
    size_t missing_count = 0;
    for (size_t index = 0; index < kSampleCount && child != end; ++index, ++child) {
      if (leased != nullptr && !may_be_covered(*leased, *child)) continue;
      if (!context_.is_tracked(child->second.inode)) ++missing_count;
    }
    return missing_count >= kSampleCount / 2;
  }

  // Returns the children of one type in the order of their use, without those up to `last_offset`.
  // If that order is unknown, it returns all, beginning after `last_offset`.
  std::vector<const Child*> select_children(const DirectoryNames& names, uint32_t file_type,
                                            bool is_resumed, uint64_t last_offset) const {
    const DirectoryNames::ChildMap& all_children = names.get_children();
    const auto last = is_resumed ? all_children.find(last_offset) : all_children.end();
    const bool is_ordered = order_.is_known();
    std::vector<const Child*> children;
    const auto add_children = [&](auto child, auto end) {
      for (; child != end && (is_ordered || children.size() < kMaxSelectedCount); ++child) {
        if (child->second.file_type == file_type &&
            (!is_ordered || last == all_children.end() || order_.precedes(*last, *child))) {
          children.push_back(&*child);
        }
      }
    };
    if (last != all_children.end()) add_children(std::next(last), all_children.end());
    add_children(all_children.begin(), last);
    if (!is_ordered) return children;

    const auto precedes = [&](const Child* left, const Child* right) {
      return order_.precedes(*left, *right);
    };
    if (children.size() > kMaxSelectedCount) {
      std::ranges::nth_element(children, children.begin() + kMaxSelectedCount, precedes);
      children.resize(kMaxSelectedCount);
    }
    std::ranges::sort(children, precedes);
    return children;
  }

  InodeCache& cache_;
  PlanContext& context_;
  const WalkOrder& order_;
  const PlanLimits limits_;
  PrefetchPlan plan_;
  uint64_t ahead_size_ = 0;
  bool is_full_ = false;
};

}  // namespace

PrefetchPlan plan_prefetch(InodeCache& cache, PlanContext& context, const WalkOrder& order,
                           DirectoryCursor position, const PlanLimits& limits) {
  return Planner(cache, context, order, limits).continue_walk(position);
}

}  // namespace quorumfs::client

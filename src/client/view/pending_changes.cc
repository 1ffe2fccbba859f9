#include "client/view/pending_changes.h"

#include <sys/stat.h>

#include "protocol/plain_name.h"

namespace quorumfs::client {
namespace {

template <typename T, typename... Candidates>
constexpr bool kIsOneOf = (std::same_as<T, Candidates> || ...);

}  // namespace

PendingChanges::Change::Change(PendingChanges& table, const Operation& operation,
                               NameResolver resolve_name)
    : table_(table) {
  using namespace operation;
  ++table_.reach_counts_[to_underlying(reach_)];
  const auto add_change = [&]<typename T>(const T& change) {
    if constexpr (std::same_as<T, Create>) {
      add_location(change.location, change.is_exclusive ? Reach::none : Reach::files, resolve_name);
    } else if constexpr (kIsOneOf<T, Write, Allocate, Unlink, InstallFile>) {
      add_location(change.location, Reach::files, resolve_name);
    } else if constexpr (kIsOneOf<T, RemoveDirectory, SetAttributes, SetXattr, RemoveXattr>) {
      add_location(change.location, Reach::all, resolve_name);
    } else if constexpr (std::same_as<T, CloneRange>) {
      add_location(change.destination, Reach::files, resolve_name);
    } else if constexpr (kIsOneOf<T, Link, Rename>) {
      add_location(change.source, Reach::all, resolve_name);
      add_location(change.destination, Reach::all, resolve_name);
    } else if constexpr (!kIsOneOf<T, RenewSession, AcquireLease, ReleaseLeases, RestoreLeases,
                                   ConfirmContents, CheckConfirmations, SetLock, PinTree, RenewPins,
                                   AcquireSubtree, Batch>) {  // See StableView::record_batches.
      widen_reach(Reach::all);
    }
  };
  std::visit(add_change, operation);
  // Two changes in one directory may run in either order.
  if (table_.reach_counts_[to_underlying(Reach::all)] > 0) widen_reach(name_reach_);
  table_.changes_.push_back(*this);
  for (const InodeId directory : directories_) {
    if (table_.counts_[directory].entry_count++ > 0) table_.distrust_names(directory);
  }
}

PendingChanges::Change::~Change() {
  --table_.reach_counts_[to_underlying(reach_)];
  const auto decrement = [&](InodeId inode, uint32_t Counts::* field) {
    Counts& counts = table_.counts_.at(inode);
    --(counts.*field);
    if (counts.inode_count == 0 && counts.entry_count == 0) table_.counts_.erase(inode);
  };
  for (const InodeId inode : inodes_) decrement(inode, &Counts::inode_count);
  for (const InodeId directory : directories_) decrement(directory, &Counts::entry_count);
}

// `reach` applies if the name's inode is unknown.
void PendingChanges::Change::add_location(const Location& location, Reach reach,
                                          NameResolver resolve_name) {
  if (location.path.empty()) return add_inode(location.base);
  if (!is_plain_name(location.path)) return widen_reach(Reach::all);
  if (std::ranges::count(directories_, location.base) == 0) directories_.push_back(location.base);
  if (reach == Reach::none) return;
  name_reach_ = std::max(name_reach_, reach);
  const std::optional<InodeId> child = resolve_name(location);
  if (!child) return widen_reach(reach);
  if (*child != InodeId{}) add_inode(*child);
}

void PendingChanges::Change::add_inode(InodeId inode) {
  inodes_.push_back(inode);
  ++table_.counts_[inode].inode_count;
}

// A change that may affect any name leaves those of the others in doubt.
void PendingChanges::Change::widen_reach(Reach reach) {
  if (reach <= reach_) return;
  --table_.reach_counts_[to_underlying(std::exchange(reach_, reach))];
  ++table_.reach_counts_[to_underlying(reach)];
  if (reach == Reach::all) table_.distrust_all_names();
}

bool PendingChanges::may_change(const Attributes& file, ClaimScope scope) const {
  if (reach_counts_[to_underlying(Change::Reach::all)] > 0 ||
      (reach_counts_[to_underlying(Change::Reach::files)] > 0 && !S_ISDIR(file.mode))) {
    return true;
  }
  const auto counts = counts_.find(file.inode);
  return counts != counts_.end() && (counts->second.inode_count > 0 || scope == ClaimScope::none);
}

void PendingChanges::distrust_names(InodeId directory) {
  if (!counts_.contains(directory)) return;
  for (Change& change : changes_) {
    if (std::ranges::count(change.directories_, directory) > 0)
      change.widen_reach(change.name_reach_);
  }
}

void PendingChanges::distrust_all_names() {
  for (Change& change : changes_) change.widen_reach(change.name_reach_);
}

}  // namespace quorumfs::client

// The functions of CachedTree that list directories.
#include <absl/container/flat_hash_map.h>
#include <unistd.h>

#include "client/fetch/cached_tree.h"
#include "client/fetch/listing_size.h"

namespace quorumfs::client {
namespace {

void attach_attributes(DirectoryPage& page, std::span<const FetchedInode> children) {
  absl::flat_hash_map<InodeId, const Attributes*> versions;
  for (const FetchedInode& child : children) versions[child.attributes.inode] = &child.attributes;
  for (DirectoryEntry& entry : page.entries) {
    const auto version = versions.find(entry.inode);
    if (version != versions.end()) entry.attributes = *version->second;
  }
}

}  // namespace

Task<Result<std::optional<DirectoryPage>>> CachedTree::read_listing(
    const Caller& caller, const query::ListDirectory& listing) {
  const Access access = begin_access(caller, CallerDetail::complete);
  const InodeId directory = listing.location.base;
  std::optional<DirectoryPage> page = find_listing(access, listing);
  if (!page) {
    if (!is_watching() && get_coverage(directory) < LeaseScope::directory) co_return std::nullopt;
    // Another fetch would add nothing to what is cached of a directory that others are changing.
    if (const CachedInode* cached = cache_.peek_inode(directory);
        cached != nullptr && cached->usage.was_listed && is_claimed(directory)) {
      co_return std::nullopt;
    }
    if (!view_.has_reached(access.minimum_txid))
      QFS_CO_TRY(co_await view_.wait_for_txid(access.minimum_txid));
    co_await prefetcher_.wait_for_arrival(directory);
    co_await view_.wait_for_watch(directory);
    page = find_listing(access, listing);
  }
  const bool is_miss = !page;
  if (is_miss) page = QFS_CO_TRY(co_await fetch_listing(access, listing));
  if (page) prefetcher_.record_listing(directory, page->entries.size(), is_miss);
  co_return page;
}

std::optional<DirectoryPage> CachedTree::find_listing(const Access& access,
                                                      const query::ListDirectory& listing) {
  const auto directory = find_version(access, listing.location.base, listing.is_open ? F_OK : R_OK);
  const DirectoryNames* names = directory ? cache_.find_directory_names(*directory) : nullptr;
  if (names == nullptr || !names->is_complete()) return std::nullopt;
  DirectoryPage page{.directory = directory->inode,
                     .parent = names->parent,
                     .is_last = true,
                     .change_time = directory->change_time};
  page.entries.reserve(names->get_children().size());
  for (const auto& [offset, child] : names->get_children()) {
    page.entries.push_back({child.name, offset, child.inode, child.file_type});
  }
  if (!listing.includes_attributes ||
      !cache_.is_access_granted(access.caller, *directory, X_OK, access.detail)) {
    return page;
  }
  size_t untracked_count = 0;
  for (DirectoryEntry& entry : page.entries) {
    entry.attributes = find_version(access, entry.inode, F_OK);
    if (!entry.attributes && !is_tracked(entry.inode)) ++untracked_count;
  }
  // One query then saves a lookup for each.
  if (untracked_count > 1 && untracked_count > page.entries.size() / 4) return std::nullopt;
  return page;
}

// Gives up if the directory is huge, or changes between two pages.
Task<Result<std::optional<DirectoryPage>>> CachedTree::fetch_listing(
    const Access& access, const query::ListDirectory& listing) {
  const InodeId id = listing.location.base;
  DirectoryPage page{.directory = id, .is_last = true};
  std::vector<FetchedInode> inodes;
  uint64_t offset = 0;
  size_t page_count = 0;
  for (; offset != kEndOfDirectory; ++page_count) {
    inodes =
        QFS_CO_TRY(co_await query_inodes({.directories = {{id, offset}}}, /*is_prefetch=*/false));
    if (inodes.empty() || !inodes.front().entries) co_return std::nullopt;
    FetchedInode& directory = inodes.front();
    if (page_count > 0 && directory.attributes.change_time != page.change_time) {
      co_return std::nullopt;
    }
    page.parent = directory.parent;
    page.change_time = directory.attributes.change_time;
    std::ranges::move(directory.entries->entries, std::back_inserter(page.entries));
    const uint64_t begin_offset = std::exchange(offset, directory.entries->end_offset);
    if (offset <= begin_offset ||
        estimate_entry_count(page.entries.size(), offset) > kMaxWholeListingEntryCount) {
      co_return std::nullopt;
    }
  }

  const auto is_granted = [&](uint32_t access_mask) {
    return cache_.is_access_granted(access.caller, inodes.front().attributes, access_mask,
                                    access.detail);
  };
  if (!listing.is_open && !is_granted(R_OK)) co_return std::nullopt;
  if (!listing.includes_attributes || !is_granted(X_OK)) co_return page;
  if (page_count == 1) {
    attach_attributes(page, std::span(inodes).subspan(1));
  } else if (auto cached_page = find_listing(access, listing)) {
    co_return cached_page;  // The attributes in several answers are from several transactions.
  }
  co_return page;
}

}  // namespace quorumfs::client

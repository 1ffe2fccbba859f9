#include "fs/queries/fetched_inodes.h"

#include <dirent.h>

#include <ranges>

#include "chunk/chunk_codec.h"
#include "fs/operations/acls.h"
#include "fs/operations/directory_entries.h"
#include "fs/schema/confined_tree.h"
#include "fs/schema/permissions.h"
#include "protocol/plain_name.h"

namespace quorumfs::fs {
namespace {

constexpr size_t kMaxFileExtentCount = 16;
constexpr size_t kMaxChunkRangeCount = 384;  // Each may cost the node a read of its disk.
// An ACL or the target of a link takes up to 8 KiB, so the count of inodes is no bound.
constexpr size_t kMaxTotalDetailSize = 256 * kKiB;
constexpr uint32_t kMaxAttachedXattrBytes = 2 * kKiB;  // As Inode::xattr_bytes counts them.

// A slice holds whole blocks.
uint64_t get_slice_size(const ChunkRange& range) {
  const uint64_t end = align_up(range.offset + range.size, chunk::kBlockSize);
  return std::min<uint64_t>(end, range.chunk.logical_size) -
         align_down(range.offset, chunk::kBlockSize);
}

class InodeFetcher {
 public:
  InodeFetcher(Reader& reader, const Caller& caller, const query::FetchInodes& query)
      : reader_(reader),
        caller_(caller),
        tree_(reader, caller),
        query_(query),
        max_inode_count_(std::clamp<size_t>(query.max_inode_count, 1, kMaxFetchedInodeCount)),
        max_data_size_(std::min<uint64_t>(query.max_data_size, kMaxFetchedDataSize)) {}

  std::vector<FetchedInode> take_inodes() { return std::move(inodes_); }

  bool is_full() const {
    return read_count_ >= max_inode_count_ || chunk_range_count_ >= kMaxChunkRangeCount ||
           detail_size_ >= kMaxTotalDetailSize;
  }

  // Returns false if the data of `id` exceeds what is left of max_data_size.
  bool add_file(InodeId id, bool includes_data) {
    ++read_count_;
    const Result<Inode> inode = tree_.get_inode(id);
    if (!inode) return true;
    FetchedInode fetched = describe_inode(*inode);
    const bool fits = !includes_data || add_extents(*inode, fetched);
    inodes_.push_back(std::move(fetched));
    return fits;
  }

  // Visits the subdirectories depth first, in the order of their creation.
  void add_tree(const DirectoryCursor& root) {
    const Result<Inode> inode = tree_.get_inode(root.directory);
    if (!inode) return;
    inodes_.push_back(describe_inode(*inode));
    add_page(inodes_.size() - 1, *inode, root.begin_offset);
    while (!pending_indexes_.empty() && !is_full()) {
      const size_t index = pending_indexes_.back();
      pending_indexes_.pop_back();
      ++read_count_;
      const Result<Inode> directory = reader_.get_inode(inodes_[index].attributes.inode);
      if (directory) add_page(index, *directory, 0);
    }
  }

  // The caller has resolved `name`, so it may search `id`.
  void add_bucket(InodeId id, std::string_view name) {
    const Result<Inode> directory = tree_.get_inode(id);
    if (!directory) return;
    const uint64_t name_hash = hash_name(directory->make_name_key(name).get_text());
    FetchedInode& fetched = inodes_.emplace_back(describe_inode(*directory));
    fetched.parent = get_parent(*directory);
    fetched.entries = to_entry_range(name_hash, reader_.read_bucket(id, name_hash));
  }

 private:
  static InodeId get_parent(const Inode& directory) {
    return directory.id == kRootInode ? kRootInode : directory.get_parent();
  }

  bool is_permitted(const Inode& inode, uint32_t access_mask) {
    if (caller_.is_old_release && inode.is_case_insensitive()) return false;
    if (query_.checks_caller) return check_access(reader_, caller_, inode, access_mask).has_value();
    return !caller_.is_squashed ||
           (read_squashed_access(reader_, inode, caller_.confinement) & access_mask) == access_mask;
  }

  FetchedInode describe_inode(const Inode& inode) {
    FetchedInode fetched{inode.get_attributes()};
    if (inode.has_access_acl) {
      fetched.access_acl = read_acl_xattr(reader_, inode, kAccessAclName).value_or("");
    }
    if (S_ISLNK(inode.mode)) {
      fetched.symlink_target =
          reader_.find_blob(make_key(inode.id, InodePart::symlink)).value_or("");
    }
    detail_size_ += fetched.access_acl.size() + fetched.symlink_target.size();
    if (inode.xattr_bytes != 0 && inode.xattr_bytes <= kMaxAttachedXattrBytes &&
        !caller_.is_old_release && is_permitted(inode, R_OK)) {
      fetched.user_xattrs = read_user_xattrs(inode);
    }
    return fetched;
  }

  // Returns nullopt if `inode` has others than those and its ACLs, so that clients can list them
  // all.
  std::optional<std::vector<Xattr>> read_user_xattrs(const Inode& inode) {
    static_assert(kMaxAttachedXattrBytes <= kBlobPartSize, "each value must be one record");
    std::optional<std::vector<Xattr>> xattrs(std::in_place);
    const auto add_xattr = [&](KeyParser key, std::string_view value) {
      const std::string_view name = key.read_string();
      if (name.starts_with("user.")) {
        xattrs->push_back({std::string(name), std::string(value)});
        detail_size_ += name.size() + value.size();
      } else if (!is_acl_name(name)) {
        xattrs.reset();
      }
      return xattrs.has_value();
    };
    reader_.scan_prefix(make_key(inode.id, InodePart::xattr), add_xattr);
    return xattrs;
  }

  bool add_extents(const Inode& file, FetchedInode& fetched) {
    if (!file.is_regular() || file.size == 0 || !is_permitted(file, R_OK)) return true;
    const ExtentMap map =
        read_extent_map(reader_, file, 0, file.size, kMaxFileExtentCount, caller_.is_restricted());
    const bool has_slices = file.size <= kMaxAttachedFileSize && map.end == file.size;
    uint64_t size = 0;
    for (const Extent& extent : map.extents) {
      const ChunkRange* range = extent.get_chunk_range();
      size += range == nullptr ? extent.get_size() : has_slices ? get_slice_size(*range) : 0;
    }
    // A file that can never fit does not end the answer.
    if (data_size_ + size > max_data_size_) return size > max_data_size_;
    data_size_ += size;
    chunk_range_count_ += std::ranges::count_if(map.extents, &Extent::get_chunk_range);
    fetched.extents_end = map.end;
    for (const Extent& extent : map.extents) fetched.extents.push_back(to_file_extent(extent));
    return true;
  }

  void add_page(size_t index, const Inode& directory, uint64_t begin_offset) {
    if (!directory.is_directory() || !is_permitted(directory, R_OK)) return;
    EntryRange page = read_entries(directory.id, begin_offset);
    const size_t first_child_index = inodes_.size();
    if (is_permitted(directory, X_OK)) {
      add_children(page);
    } else {
      read_count_ += page.entries.size();
    }
    inodes_[index].parent = get_parent(directory);
    inodes_[index].entries = std::move(page);
    if (!query_.is_recursive) return;

    const size_t pending_count = pending_indexes_.size();
    for (size_t child = first_child_index; child < inodes_.size(); ++child) {
      if (S_ISDIR(inodes_[child].attributes.mode)) pending_indexes_.push_back(child);
    }
    std::ranges::sort(pending_indexes_ | std::views::drop(pending_count), std::greater(),
                      [&](size_t child) { return inodes_[child].attributes.inode; });
  }

  EntryRange read_entries(InodeId directory, uint64_t begin_offset) {
    EntryRange page{begin_offset, kEndOfDirectory};
    scan_entries(reader_, directory, std::max<uint64_t>(begin_offset, 1) - 1,
                 [&](uint64_t offset, const StoredEntry& entry) {
                   if (read_count_ + page.entries.size() >= max_inode_count_) {
                     page.end_offset = offset;
                     return false;
                   }
                   const uint32_t type = DTTOIF(entry.file_type);
                   page.entries.push_back({std::string(entry.name), offset, entry.inode, type});
                   return true;
                 });
    return page;
  }

  // Ends `page` before the first child that does not fit.
  void add_children(EntryRange& page) {
    for (size_t index = 0; index < page.entries.size(); ++index) {
      const size_t inode_count = inodes_.size();
      if (!is_full() && add_file(page.entries[index].inode, query_.includes_data)) continue;
      if (index == 0 && inodes_.size() > inode_count) continue;
      inodes_.resize(inode_count);
      page.end_offset = page.entries[index].offset;
      page.entries.resize(index);
      read_count_ = max_inode_count_;
    }
  }

  Reader& reader_;
  const Caller& caller_;
  ConfinedTree tree_;
  const query::FetchInodes& query_;
  const size_t max_inode_count_;
  const uint64_t max_data_size_;
  std::vector<FetchedInode> inodes_;
  std::vector<size_t> pending_indexes_;  // Of the directories in inodes_ that are still to list.
  size_t read_count_ = 0;
  size_t chunk_range_count_ = 0;
  size_t detail_size_ = 0;
  uint64_t data_size_ = 0;
};

}  // namespace

FileExtent to_file_extent(const Extent& extent) {
  if (const ChunkRange* range = extent.get_chunk_range()) {
    return {.file_offset = extent.get_begin(), .range = *range};
  }
  return {extent.get_begin(), Buffer::copy_from(*extent.get_inline_data())};
}

EntryRange to_entry_range(uint64_t name_hash, const EntryBucket& bucket) {
  EntryRange range{name_hash * kBucketSlotCount, (name_hash + 1) * kBucketSlotCount};
  for (const StoredEntry& entry : bucket) {
    const uint32_t type = DTTOIF(entry.file_type);
    range.entries.push_back(
        {std::string(entry.name), entry.get_offset(name_hash), entry.inode, type});
  }
  return range;
}

Result<std::vector<FetchedInode>> fetch_inodes(Reader& reader, const Caller& caller,
                                               const query::FetchInodes& query) {
  const size_t inode_count = query.directories.size() + query.files.size();
  if (inode_count > kMaxFetchedInodeCount) {
    return make_error(ErrorCode::invalid_argument, "limit exceeded: inode_count={} limit={}",
                      inode_count, kMaxFetchedInodeCount);
  }
  InodeFetcher fetcher(reader, caller, query);
  for (const InodeId file : query.files) {
    if (fetcher.is_full() || !fetcher.add_file(file, /*includes_data=*/true)) break;
  }
  for (const DirectoryCursor& cursor : query.directories) {
    if (fetcher.is_full()) break;
    fetcher.add_tree(cursor);
  }
  return fetcher.take_inodes();
}

std::vector<FetchedInode> fetch_lookup_inodes(Reader& reader, const Caller& caller,
                                              const query::GetAttributes& lookup,
                                              const Result<QueryAnswer>& answer) {
  const query::FetchInodes limits{.max_data_size = lookup.max_data_size};
  InodeFetcher fetcher(reader, caller, limits);
  if (is_plain_name(lookup.location.path) && (answer || answer.has_error(ErrorCode::not_found))) {
    fetcher.add_bucket(lookup.location.base, lookup.location.path);
  }
  if (answer) {
    const InodeId file = std::get<Attributes>(*answer).inode;
    fetcher.add_file(file, lookup.max_data_size > 0 && file != lookup.cached_file);
  }
  return fetcher.take_inodes();
}

}  // namespace quorumfs::fs

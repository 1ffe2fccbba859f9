// Every change of a file or of one of its links rewrites or deletes its attribute record. The
// tree's diff finds those records, and a comparison of each file's links in both snapshots gives
// the paths.
#include "fs/queries/snapshot_diff.h"

#include <map>
#include <ranges>

#include "btree/diff_producer.h"
#include "fs/operations/directory_entries.h"
#include "fs/operations/link_attribution.h"
#include "fs/queries/inode_paths.h"
#include "protocol/abbreviated_path.h"

namespace quorumfs::fs {
namespace {

// The limits of one page. Links count whether or not they are reported.
constexpr size_t kMaxLinkCount = 1024;
constexpr size_t kMaxPathBytes = 512 * kKiB;
constexpr size_t kMaxBaseRecordCount = 16'384;

constexpr size_t kPrefetchFileCount = 32;

// Links that are compared between two yields.
constexpr size_t kSliceLinkCount = 16;
// Links that are read between two yields.
constexpr size_t kReadSliceLinkCount = 1024;

using LinkPair = ChangedFile::LinkPair;

std::optional<InodeId> decode_attribute_key(std::string_view key) {
  const auto inode = parse_key(key).read_integer<InodeId>();
  if (key != make_key(inode, InodePart::attributes)) return std::nullopt;
  return inode;
}

// Pairs equal links, and then the remaining ones in order.
std::vector<LinkPair> pair_links(const ChangedFile& file) {
  // A lease rewrites the record of an inode but none of its attributes.
  if (file.base.attributes == file.target.attributes) return {};
  std::vector<Link> added_links;
  std::ranges::set_difference(file.target.links, file.base.links, std::back_inserter(added_links));
  auto added_link = added_links.begin();
  std::vector<LinkPair> pairs;
  for (const Link& link : file.base.links) {
    LinkPair& pair = pairs.emplace_back(link);
    if (std::ranges::binary_search(file.target.links, link)) {
      pair.target = link;
    } else if (added_link != added_links.end()) {
      pair.target = *added_link++;
    }
  }
  for (; added_link != added_links.end(); ++added_link) pairs.push_back({.target = *added_link});
  return pairs;
}

bool is_at_or_below(std::string_view path, std::string_view directory) {
  return !directory.empty() && path.starts_with(directory) &&
         (directory == "/" || path.size() == directory.size() || path[directory.size()] == '/');
}

bool affects_path(const PathChange& change, std::string_view selected_path, bool is_approximate) {
  const bool may_be_rename = change.kind == ChangeKind::renamed || is_approximate;
  const auto is_selected = [&](std::string_view path) {
    return is_at_or_below(path, selected_path) ||
           (may_be_rename && is_at_or_below(selected_path, path));
  };
  return is_selected(change.path) ||
         (change.kind != ChangeKind::added && is_selected(change.base_path));
}

// Returns the normalized `path` with the stored spelling of each component that exists.
Result<std::string> read_stored_path(Reader& reader, std::string_view path) {
  std::string stored_path;
  Result<Inode> directory = reader.get_inode(kRootInode);
  for (const auto component : std::views::split(path, '/')) {
    const std::string_view name(component.begin(), component.end());
    if (name.empty()) continue;
    const auto entry =
        directory ? reader.find_entry(directory->id, directory->make_name_key(name)) : std::nullopt;
    stored_path.append("/").append(entry ? entry->name : name);
    directory = entry ? reader.get_inode(entry->inode) : ErrorCode::not_found;
  }
  return stored_path.empty() ? std::string(path) : stored_path;
}

template <typename Function, typename T = std::invoke_result_t<Function, Reader&>>
Task<T> read_root(btree::Tree& tree, const PastRoot& root, Function function) {
  PastRootReader source(tree, root);
  co_return co_await btree::run_read(source, [&]() -> T {
    Reader reader(source);
    T result = function(reader);
    QFS_TRY(reader.get_status());
    return result;
  });
}

// Returns a txid after which neither the entries that lead to `path` nor anything at or below it
// has changed.
Result<Txid> find_last_change(Reader& reader, std::string_view path) {
  Txid txid = 0;
  const auto add_record_txid = [&](const Key& key) {
    if (const auto record = reader.get_source().find_record(key)) {
      txid = std::max(txid, record->txid);
    }
  };
  // If `path` does not exist, its removal would have changed its nearest existing ancestor.
  Inode inode = QFS_TRY(reader.get_inode(kRootInode));
  for (const auto component : std::views::split(path, '/')) {
    const std::string_view name(component.begin(), component.end());
    if (name.empty()) continue;
    const Result<Inode> child = reader.get_child(inode.get_binding(), name);
    if (!child) break;
    add_record_txid(
        make_key(inode.id, InodePart::entry, hash_name(inode.make_name_key(name).get_text())));
    inode = *child;
  }
  if (!inode.is_directory()) {
    add_record_txid(make_key(inode.id, InodePart::attributes));
    return txid;
  }
  return std::max(txid, QFS_TRY(compute_attributed_totals(reader, inode.id)).last_change_txid);
}

class PageBuilder {
 public:
  // A null `base` has no files.
  PageBuilder(Runtime& runtime, btree::Tree& tree, const PastRoot* base, btree::PinnedRoot target,
              const query::ListChanges& query, ChangedFileCache& cache)
      : runtime_(runtime),
        tree_(tree),
        base_(base),
        target_root_(std::move(target)),
        target_(target_root_),
        query_(query),
        cache_(cache) {}

  Task<Result<ChangePage>> build_page() {
    for (const PastRoot* root : {&target_, base_}) {
      if (root == nullptr) continue;
      selected_paths_.push_back(QFS_CO_TRY(co_await read_root(
          tree_, *root, [this](Reader& reader) { return read_stored_path(reader, query_.path); })));
    }
    btree::KeyRange range = make_key_range(KeySpace::inode, KeySpace::inode);
    range.begin = std::max(range.begin, query_.cursor.key);
    btree::DiffProducer producer(tree_, target_root_, {query_.base_txid, range});
    const btree::DiffBatch batch = QFS_CO_TRY(co_await producer.produce_batch());
    const InodeList changed = QFS_CO_TRY(co_await find_changed_inodes(batch));
    for (std::span inodes(changed.inodes); !inodes.empty();) {
      const std::span group = inodes.first(std::min(inodes.size(), kPrefetchFileCount));
      inodes = inodes.subspan(group.size());
      QFS_CO_TRY(co_await prefetch_paths(target_, group));
      if (base_ != nullptr) QFS_CO_TRY(co_await prefetch_paths(*base_, group));
      for (const InodeId inode : group) {
        QFS_CO_TRY(co_await add_file(inode));
        if (page_.next_cursor) co_return std::move(page_);
      }
    }
    if (changed.stop_key) page_.next_cursor = {*changed.stop_key};
    co_return std::move(page_);
  }

 private:
  struct InodeList {
    std::vector<InodeId> inodes;
    size_t record_count = 0;
    std::optional<std::string> stop_key;  // Set if more may follow, from this key on.
  };

  // One leaf of the target can cover any number of records of the base.
  Result<InodeList> find_deleted_inodes(PastRootReader& base, const btree::DiffRange& diff) const {
    InodeList deleted;
    btree::KeyListReader survivors(diff.surviving_keys);
    base.scan_keys(diff.range.begin, diff.range.end, [&](std::string_view key, const auto& record) {
      if (base_record_count_ + ++deleted.record_count > kMaxBaseRecordCount) {
        deleted.stop_key = key;
        return false;
      }
      const std::optional<InodeId> inode = decode_attribute_key(key);
      if (record && inode && !survivors.seek_key(key) &&
          !std::ranges::binary_search(diff.records, key, {}, &btree::DiffRecord::key)) {
        deleted.inodes.push_back(*inode);
      }
      return true;
    });
    return deleted;
  }

  Task<Result<InodeList>> find_changed_inodes(const btree::DiffBatch& batch) {
    if (base_ != nullptr) QFS_CO_TRY(co_await prefetch_base_leaves(batch));
    InodeList changed;
    if (!batch.is_last) changed.stop_key = batch.covered_range.end;
    for (const btree::DiffRange& diff : batch.ranges) {
      InodeList deleted;
      if (base_ != nullptr && diff.lists_all_keys) {
        PastRootReader source(tree_, *base_);
        deleted = QFS_CO_TRY(
            co_await btree::run_read(source, [&] { return find_deleted_inodes(source, diff); }));
        base_record_count_ += deleted.record_count;
        std::ranges::copy(deleted.inodes, std::back_inserter(changed.inodes));
      }
      for (const btree::DiffRecord& record : diff.records) {
        if (deleted.stop_key && record.key >= *deleted.stop_key) break;
        if (const auto inode = decode_attribute_key(record.key)) changed.inodes.push_back(*inode);
      }
      if (deleted.stop_key) {
        changed.stop_key = deleted.stop_key;
        break;
      }
    }
    std::ranges::sort(changed.inodes);
    co_return changed;
  }

  // The misses of one read load concurrently, so these two save a disk round trip for each page.
  Task<Status> prefetch_base_leaves(const btree::DiffBatch& batch) {
    return read_root(tree_, *base_, [&batch](Reader& reader) {
      for (const auto& diff : batch.ranges) reader.get_source().find_record(diff.range.begin);
      return Status();
    });
  }

  Task<Status> prefetch_paths(const PastRoot& root, std::span<const InodeId> inodes) {
    return read_root(tree_, root, [inodes](Reader& reader) {
      for (const InodeId id : inodes) {
        const Result<Inode> inode = reader.get_inode(id);
        if (inode && !inode->is_orphan()) std::ignore = read_link_path(reader, inode->primary_link);
      }
      return Status();
    });
  }

  Task<Result<ChangedFile::Version>> read_version(const PastRoot& root, InodeId id) {
    ChangedFile::Version version;
    Link primary_link;
    // Returns whether more links follow.
    const auto read_slice = [&](Reader& reader, size_t first_index) -> Result<bool> {
      version.links.resize(first_index);  // After a miss, the slice is read again.
      const Result<Inode> inode = reader.get_inode(id);
      if (!inode) return false;
      version.attributes = inode->get_attributes();
      version.content_version = inode->content_version;
      primary_link = inode->primary_link;
      Link begin = first_index == 0 ? Link() : version.links.back();
      ++begin.entry_offset;
      std::ranges::copy(list_secondary_links(reader, *inode, kReadSliceLinkCount, begin),
                        std::back_inserter(version.links));
      return version.links.size() == first_index + kReadSliceLinkCount;
    };
    while (true) {
      const size_t first_index = version.links.size();
      const bool has_more_links = QFS_CO_TRY(co_await read_root(
          tree_, root, [&](Reader& reader) { return read_slice(reader, first_index); }));
      if (!has_more_links) break;
      co_await runtime_.yield();
    }
    if (version.attributes.link_count > 0) {
      version.links.insert(std::ranges::lower_bound(version.links, primary_link), primary_link);
    }
    co_return version;
  }

  Task<Result<std::shared_ptr<const ChangedFile>>> read_changed_file(InodeId inode) {
    const ChangedFileCache::Id id{base_ != nullptr ? base_->get_txid() : 0, target_.get_txid(),
                                  inode};
    if (auto cached = cache_.find_file(id)) co_return cached;
    const auto file = std::make_shared<ChangedFile>(ChangedFile{inode});
    if (base_ != nullptr) file->base = QFS_CO_TRY(co_await read_version(*base_, inode));
    file->target = QFS_CO_TRY(co_await read_version(target_, inode));
    file->pairs = pair_links(*file);
    if (file->pairs.size() > kMaxLinkCount) cache_.add_file(id, file);
    co_return std::shared_ptr<const ChangedFile>(file);
  }

  Task<Status> add_file(InodeId inode) {
    const auto file = QFS_CO_TRY(co_await read_changed_file(inode));
    const std::vector<LinkPair>& pairs = file->pairs;
    const std::string key(make_key(inode, InodePart::attributes));
    if (pairs.empty()) co_await count_link();
    for (size_t index = key == query_.cursor.key ? query_.cursor.link_index : 0;
         index < pairs.size(); ++index) {
      if (link_count_ >= kMaxLinkCount || path_bytes_ >= kMaxPathBytes) {
        page_.next_cursor = {key, index};
        break;
      }
      PathChange change = QFS_CO_TRY(co_await describe_change(*file, pairs[index]));
      path_bytes_ += change.path.size() + change.base_path.size();
      const auto is_affected = [&](const std::string& path) {
        return affects_path(change, path, query_.is_approximate);
      };
      if (std::ranges::any_of(selected_paths_, is_affected)) {
        page_.changes.push_back(std::move(change));
      }
      co_await count_link();
    }
    co_return {};
  }

  Task<> count_link() {
    if (++link_count_ % kSliceLinkCount == 0) co_await runtime_.yield();
  }

  Task<Result<PathSegment>> read_segment(const PastRoot& root, Link link) {
    return read_root(tree_, root, [link](Reader& reader) { return read_link_path(reader, link); });
  }

  // The prefix of an abbreviated path is long enough to decide whether the query selects it.
  Task<Result<std::string>> read_path(const PastRoot& root, Link link) {
    PathSegment segment = QFS_CO_TRY(co_await read_segment(root, link));
    if (segment.is_absolute()) co_return std::move(segment.path);
    const std::string name(get_file_name(segment.path));
    const size_t max_prefix_size = std::max(kMaxPathSize, query_.path.size());
    std::string prefix = segment.path;
    while (!segment.is_absolute()) {
      co_await runtime_.yield();
      segment = QFS_CO_TRY(co_await read_segment(root, segment.next_link));
      prefix.insert(0, segment.path);
      prefix.resize(std::min(prefix.size(), max_prefix_size + 1));
    }
    co_return abbreviate_path(prefix.substr(0, prefix.rfind('/')), link.directory, name);
  }

  Task<Result<PathChange>> describe_change(const ChangedFile& file, const LinkPair& links) {
    PathChange change{.attributes = (links.target ? file.target : file.base).attributes};
    if (!file.base.links.empty()) {
      change.base_path =
          QFS_CO_TRY(co_await read_path(*base_, links.base.value_or(file.base.links.front())));
    }
    if (links.target) {
      change.path = QFS_CO_TRY(co_await read_path(target_, *links.target));
      change.directory = links.target->directory;
    }
    if (!links.base || !links.target) {
      change.kind = links.target ? ChangeKind::added : ChangeKind::removed;
    } else if (links.base->directory == change.directory &&
               get_file_name(change.base_path) == get_file_name(change.path) &&
               !QFS_CO_TRY(co_await has_changed_case_folding(change.directory))) {
      change.kind = ChangeKind::modified;
    } else {
      change.kind = ChangeKind::renamed;
      change.is_modified = QFS_CO_TRY(co_await is_modified(file));
    }
    co_return change;
  }

  // Such a directory was empty in between, so a backup must move each entry out and back.
  Task<Result<bool>> has_changed_case_folding(InodeId directory) {
    if (directory == InodeId{}) co_return false;
    if (const auto known = changed_case_foldings_.find(directory);
        known != changed_case_foldings_.end()) {
      co_return known->second;
    }
    const auto read_flag = [directory](Reader& reader) -> Result<bool> {
      return QFS_TRY(reader.get_inode(directory)).is_case_insensitive();
    };
    const bool base_flag = QFS_CO_TRY(co_await read_root(tree_, *base_, read_flag));
    const bool target_flag = QFS_CO_TRY(co_await read_root(tree_, target_, read_flag));
    co_return changed_case_foldings_[directory] = base_flag != target_flag;
  }

  // The attributes alone would miss an xattr, and a write whose modification time was set back.
  Task<Result<bool>> is_modified(const ChangedFile& file) {
    Attributes attributes = file.base.attributes;
    attributes.link_count = file.target.attributes.link_count;
    attributes.change_time = file.target.attributes.change_time;
    attributes.move_count = file.target.attributes.move_count;
    attributes.was_renamed = file.target.attributes.was_renamed;
    if (attributes != file.target.attributes) co_return true;
    if (file.base.content_version != file.target.content_version) co_return true;
    const Key prefix = make_key(file.inode, InodePart::xattr);
    const btree::KeyRange range{std::string(prefix), std::string(prefix.get_prefix_end())};
    const Digest digest = QFS_CO_TRY(co_await base_->compute_range_digest(runtime_, tree_, range));
    co_return digest != QFS_CO_TRY(co_await target_.compute_range_digest(runtime_, tree_, range));
  }

  Runtime& runtime_;
  btree::Tree& tree_;
  const PastRoot* const base_;
  const btree::PinnedRoot target_root_;
  const PastRoot target_;
  const query::ListChanges& query_;
  ChangedFileCache& cache_;
  std::vector<std::string> selected_paths_;  // The query's path as each tree spells it.
  std::map<InodeId, bool> changed_case_foldings_;
  ChangePage page_;
  size_t link_count_ = 0;
  size_t path_bytes_ = 0;
  size_t base_record_count_ = 0;
};

}  // namespace

Task<Result<ChangePage>> list_changes(Runtime& runtime, btree::Tree& tree, const PastRoot* base,
                                      btree::PinnedRoot target, const query::ListChanges& query,
                                      ChangedFileCache& cache) {
  if (query.path.size() > kMaxChangePathSize) co_return ErrorCode::name_too_long;
  PageBuilder builder(runtime, tree, base, std::move(target), query, cache);
  co_return co_await builder.build_page();
}

Task<Result<bool>> is_path_unchanged(btree::Tree& tree, btree::PinnedRoot target,
                                     const query::ListChanges& query) {
  const PastRoot root(std::move(target));
  co_return co_await read_root(tree, root, [&](Reader& reader) -> Result<bool> {
    return QFS_TRY(find_last_change(reader, query.path)) <= query.base_txid;
  });
}

}  // namespace quorumfs::fs

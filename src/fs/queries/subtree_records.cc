#include "fs/queries/subtree_records.h"

#include <deque>

#include "fs/operations/exclusive_leases.h"
#include "fs/schema/path_resolution.h"
#include "fs/schema/permissions.h"

namespace quorumfs::fs {
namespace {

// The last bucket or inode of an answer may exceed these.
constexpr size_t kMaxEntryCount = 1024;
constexpr size_t kMaxAnswerSize = 512 * kKiB;

Result<InodeId> find_root(Reader& reader, const SessionClaim& claim, InodeId directory) {
  InodeId root{};
  QFS_TRY(visit_ancestors(reader, directory, [&](const Inode& ancestor) {
    if (has_exclusive_lease(reader, ancestor.id)) root = ancestor.id;
    return root == InodeId{} && !ancestor.directory->has_quota && !ancestor.is_orphan();
  }));
  const std::optional<Session> session = reader.find_session(claim.session);
  if (root == InodeId{} || !session || session->owner != claim.owner ||
      !holds_exclusive_lease(reader, claim.session, root)) {
    return ErrorCode::not_found;
  }
  return root;
}

class RecordCollector {
 public:
  RecordCollector(Reader& reader, const Caller& caller) : reader_(reader), caller_(caller) {}

  Result<SubtreeRecords> collect_records(const query::ReadSubtree& query) {
    const Inode directory = QFS_TRY(resolve_location(reader_, caller_, {query.directory}));
    if (!is_listable(directory)) return ErrorCode::access_denied;
    add_inode(directory);
    add_entries(directory.id, query.begin_hash);
    for (; !subdirectories_.empty() && !is_full(); subdirectories_.pop_front()) {
      add_entries(subdirectories_.front(), 0);
    }
    return std::move(answer_);
  }

 private:
  bool is_full() const { return entry_count_ >= kMaxEntryCount || size_ >= kMaxAnswerSize; }

  bool is_listable(const Inode& directory) {
    return check_open_access(reader_, caller_, {}, directory, R_OK) &&
           check_open_access(reader_, caller_, {}, directory, X_OK);
  }

  void add_record(std::string_view key, std::string_view value) {
    size_ += key.size() + value.size();
    answer_.records.push_back({std::string(key), std::string(value)});
  }

  void add_records(const Key& prefix) {
    reader_.get_source().scan_records(prefix, prefix.get_prefix_end(),
                                      [&](const btree::RecordView& record) {
                                        add_record(record.key, record.value);
                                        return true;
                                      });
  }

  void add_inode(const Inode& inode) {
    add_records(make_key(inode.id, InodePart::attributes));
    if (inode.has_access_acl) add_records(make_key(inode.id, InodePart::xattr, kAccessAclName));
    if (inode.has_default_acl) add_records(make_key(inode.id, InodePart::xattr, kDefaultAclName));
  }

  // The lease does not cover a file whose other links lie elsewhere.
  void add_child(InodeId id) {
    ++entry_count_;
    const Result<Inode> child = reader_.get_inode(id);
    if (!child ||
        (child->is_directory() ? child->directory->has_quota || has_exclusive_lease(reader_, id)
                               : child->link_count != 1)) {
      return;
    }
    add_inode(*child);
    if (child->is_directory() && is_listable(*child)) subdirectories_.push_back(id);
  }

  void add_entries(InodeId directory, uint64_t begin_hash) {
    HashRange range{directory, begin_hash, kEndOfDirectory};
    const Key prefix = make_key(directory, InodePart::entry);
    reader_.scan_prefix(prefix, Key(prefix, begin_hash),
                        [&](KeyParser key, std::string_view value) {
                          const uint64_t hash = key.read_integer();
                          if (is_full()) {
                            range.end_hash = hash;
                            return false;
                          }
                          add_record(Key(prefix, hash), value);
                          for (const StoredEntry& entry :
                               reader_.decode_value<EntryBucket>(value).value_or(EntryBucket())) {
                            add_child(entry.inode);
                          }
                          return true;
                        });
    answer_.ranges.push_back(range);
  }

  Reader& reader_;
  const Caller& caller_;
  SubtreeRecords answer_;
  std::deque<InodeId> subdirectories_;
  size_t entry_count_ = 0;
  size_t size_ = 0;
};

}  // namespace

Result<SubtreeRecords> read_subtree(Reader& reader, const Caller& caller, const SessionClaim& claim,
                                    const query::ReadSubtree& query) {
  const InodeId root = QFS_TRY(find_root(reader, claim, query.directory));
  SubtreeRecords answer = QFS_TRY(RecordCollector(reader, caller).collect_records(query));
  answer.root = root;
  return answer;
}

}  // namespace quorumfs::fs

#include "fs/schema/reader.h"

#include "fs/schema/semantics_version.h"

namespace quorumfs::fs {

void Reader::report_error(Error error) {
  // After a miss, records only appear to contradict each other.
  if (status_ && !source_.has_misses()) status_ = Status(std::move(error));
}

void Reader::scan_prefix(const Key& prefix, const Key& begin, Visitor visitor) {
  const size_t prefix_size = std::string_view(prefix).size();
  source_.scan_records(begin, prefix.get_prefix_end(), [&](const btree::RecordView& record) {
    return visitor(KeyParser(record.key.substr(prefix_size)), record.value);
  });
}

std::optional<std::string> Reader::find_blob(const Key& key) {
  std::optional<std::string> blob;
  scan_prefix(key, [&](KeyParser, std::string_view part) {
    (blob ? *blob : blob.emplace()).append(part);
    return part.size() == kBlobPartSize;
  });
  return blob;
}

Volume Reader::read_volume() {
  const auto record = source_.find_record(Key(KeySpace::volume));
  if (!record) return {};
  const Status status = check_semantics_version(decode_semantics_version(record->value));
  if (!status) report_error(status.error());
  return decode_value<Volume>(record->value).value_or(Volume());
}

Result<Inode> Reader::get_inode(InodeId id) {
  const Key key = make_key(id, InodePart::attributes);
  const auto record = source_.find_record(key);
  Result<Inode> inode(tl::in_place);  // Decoded in place, because an Inode is large.
  if (record && decode_into(record->value, *inode)) {
    inode->id = id;
  } else {
    inode = Result<Inode>(ErrorCode::stale_inode);
  }
  return inode;
}

EntryBucket Reader::read_bucket(InodeId directory, uint64_t name_hash) {
  return find_value<EntryBucket>(make_key(directory, InodePart::entry, name_hash))
      .value_or(EntryBucket());
}

std::optional<StoredEntry> Reader::find_entry(InodeId directory, const NameKey& name) {
  for (const StoredEntry& entry : read_bucket(directory, hash_name(name.get_text()))) {
    if (name.matches(entry.name)) return entry;
  }
  return std::nullopt;
}

Result<Inode> Reader::get_child(const Binding& directory, std::string_view name) {
  const NameKey key = directory.make_name_key(name);
  const std::optional<StoredEntry> entry = find_entry(directory.inode, key);
  Result<Inode> child = entry ? get_inode(entry->inode) : ErrorCode::not_found;
  if (path_cache_ != nullptr && child && child->is_directory()) {
    path_cache_->add_binding(committed_txid_, child->get_binding(), key.get_text());
  }
  return child;
}

Result<Binding> Reader::get_binding(InodeId id) {
  if (path_cache_ == nullptr) return QFS_TRY(get_inode(id)).get_binding();
  if (const auto cached = path_cache_->find_binding(committed_txid_, id)) return *cached;
  const Inode inode = QFS_TRY(get_inode(id));
  if (inode.is_directory()) path_cache_->add_binding(committed_txid_, inode.get_binding());
  return inode.get_binding();
}

std::optional<Session> Reader::find_session(SessionId id) {
  return find_value<Session>(Key(KeySpace::session, id));
}

}  // namespace quorumfs::fs

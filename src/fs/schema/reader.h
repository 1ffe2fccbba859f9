#pragma once

#include <vector>

#include "btree/record_source.h"
#include "fs/schema/entry_bucket.h"
#include "fs/schema/key.h"
#include "fs/schema/path_cache.h"
#include "fs/schema/records.h"

namespace quorumfs::fs {

// A blob is a value of any size, stored under consecutive part numbers. Its last part is shorter
// than this.
constexpr size_t kBlobPartSize = 2 * kKiB;

// Typed reads from a RecordSource. A malformed record reads as absent, like a miss, and
// get_status reports it: the caller then discards whatever it computed.
class Reader {
 public:
  // Receives the components after the scanned prefix, and the value.
  using Visitor = absl::FunctionRef<bool(KeyParser, std::string_view)>;

  explicit Reader(btree::RecordSource& source) : source_(source) {}

  // `source` holds the records of `committed_txid`, and possibly the writes of its successor.
  Reader(btree::RecordSource& source, PathCache* path_cache, Txid committed_txid)
      : source_(source), path_cache_(path_cache), committed_txid_(committed_txid) {}

  virtual ~Reader() = default;

  const Status& get_status() const { return status_; }
  void report_error(Error error);

  btree::RecordSource& get_source() { return source_; }
  bool has_record(const Key& key) { return source_.find_record(key).has_value(); }

  template <typename T>
  std::optional<T> decode_value(std::string_view bytes) {
    std::optional<T> value(std::in_place);
    if (!decode_into(bytes, *value)) value.reset();
    return value;
  }

  template <typename T>
  std::optional<T> find_value(const Key& key) {
    const auto record = source_.find_record(key);
    return record ? decode_value<T>(record->value) : std::nullopt;
  }

  // Visits the records under `prefix`, or those of them from `begin`, until `visitor` returns
  // false. The visitor must not write.
  void scan_prefix(const Key& prefix, Visitor visitor) { scan_prefix(prefix, prefix, visitor); }
  void scan_prefix(const Key& prefix, const Key& begin, Visitor visitor);

  bool has_prefix(const Key& prefix) { return !list_components<uint64_t>(prefix, 1).empty(); }

  // Returns the component that follows `prefix` in each of the first `max_count` keys under it.
  template <typename T>
  std::vector<T> list_components(const Key& prefix, size_t max_count) {
    std::vector<T> components;
    scan_prefix(prefix, [&](KeyParser key, std::string_view) {
      components.push_back(key.read_integer<T>());
      return components.size() < max_count;
    });
    return components;
  }

  // Returns all values of a small key space, in key order.
  template <typename T>
  std::vector<T> list_values(KeySpace space) {
    std::vector<T> values;
    const Key end(static_cast<KeySpace>(to_underlying(space) + 1));
    source_.scan_records(Key(space), end, [&](const btree::RecordView& record) {
      if (auto value = decode_value<T>(record.value)) values.push_back(std::move(*value));
      return true;
    });
    return values;
  }

  std::optional<std::string> find_blob(const Key& key);

  // Returns the initial values in an empty tree. Reports version_mismatch for a newer volume.
  Volume read_volume();

  // Fails with stale_inode.
  virtual Result<Inode> get_inode(InodeId id);

  EntryBucket read_bucket(InodeId directory, uint64_t name_hash);

  // Its name is valid until the next write.
  std::optional<StoredEntry> find_entry(InodeId directory, const NameKey& name);

  // Returns the file that `name` refers to in `directory`. Fails with not_found.
  Result<Inode> get_child(const Binding& directory, std::string_view name);

  // Fails with stale_inode. For a cached directory it reads no record.
  Result<Binding> get_binding(InodeId id);

  // Reads no record. Only a subdirectory that get_child has returned can be cached.
  std::optional<Binding> find_cached_binding(const Binding& directory, std::string_view name) {
    if (path_cache_ == nullptr) return std::nullopt;
    return path_cache_->find_binding(committed_txid_, directory.inode,
                                     directory.make_name_key(name).get_text());
  }

  virtual std::optional<Session> find_session(SessionId id);

 private:
  // Returns false, and reports an error, if `bytes` are malformed.
  template <typename T>
  bool decode_into(std::string_view bytes, T& value) {
    Decoder decoder(bytes);
    decode_record(decoder, value);
    if (!decoder.has_failed() && decoder.get_remaining_size() == 0) return true;
    report_error(make_error(ErrorCode::corruption, "malformed record: size={}", bytes.size()));
    return false;
  }

  btree::RecordSource& source_;
  PathCache* path_cache_ = nullptr;
  Txid committed_txid_ = 0;
  Status status_;
};

}  // namespace quorumfs::fs

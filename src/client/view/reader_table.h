#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <memory>

#include "client/view/external_cache.h"
#include "io/runtime.h"

namespace quorumfs::client {

// The files that are open for reading behind an ExternalCache, or are being opened. A lagging
// client's View keeps them current, and a strict client's leases do. It outlasts sessions.
class ReaderTable {
 public:
  // One file, shared by its handles and by the opens in progress. It may outlive the table.
  class File {
   public:
    File(ReaderTable& table, InodeId inode) : table_(&table), inode_(inode) {}
    File(const File&) = delete;
    ~File();

    InodeId get_inode() const { return inode_; }

    // True once an open has returned it. From then on the cache may answer for it.
    bool is_exposed() const { return is_exposed_; }
    void mark_exposed();

    Attributes attributes;  // Of the last version that the cache was given, or will be given next.
    // Its lease could not be restored, so reads fail, and the cache gets no data of it.
    bool is_lease_lost = false;

   private:
    friend class ReaderTable;

    ReaderTable* table_;
    const InodeId inode_;
    bool is_exposed_ = false;
  };

  // `on_close` runs when a file has left the table.
  ReaderTable(Runtime& runtime, std::function<void(InodeId)> on_close)
      : runtime_(runtime), on_close_(std::move(on_close)) {}
  ~ReaderTable();

  // Null while the client has none.
  ExternalCache* get_cache() const { return cache_; }
  void set_cache(ExternalCache* cache) { cache_ = cache; }

  std::shared_ptr<File> add_reader(InodeId inode);
  std::shared_ptr<File> find_file(InodeId inode) const;

  bool is_empty() const { return files_.empty(); }
  bool has_exposed_files() const { return exposed_count_ > 0; }
  size_t get_exposed_count() const { return exposed_count_; }
  std::vector<InodeId> list_exposed_files() const;

  // Calls the cache until it succeeds.
  Task<> invalidate_files(std::vector<FileVersion> files);

 private:
  Runtime& runtime_;
  const std::function<void(InodeId)> on_close_;
  ExternalCache* cache_ = nullptr;
  absl::flat_hash_map<InodeId, std::weak_ptr<File>> files_;
  size_t exposed_count_ = 0;
};

}  // namespace quorumfs::client

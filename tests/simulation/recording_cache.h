#pragma once

#include <absl/container/flat_hash_map.h>
#include <unistd.h>

#include "client/client.h"

namespace quorumfs {

// An ExternalCache that keeps the attributes of each open file, as a kernel keeps its size.
class RecordingCache final : public client::ExternalCache {
 public:
  explicit RecordingCache(client::Client& client) : client_(client) {
    client.set_external_cache(this);
  }
  RecordingCache(const RecordingCache&) = delete;
  ~RecordingCache() override { client_.set_external_cache(nullptr); }

  Task<Result<std::unique_ptr<client::FileHandle>>> open_file(InodeId inode,
                                                              uint32_t access_mask = R_OK) {
    auto file = QFS_CO_TRY(co_await client_.open_file({}, {inode}, access_mask));
    versions_[inode] = file->get_version();
    co_return file;
  }

  const client::FileVersion& get_version(InodeId inode) const { return versions_.at(inode); }
  bool may_answer() const { return client_.get_runtime().get_time() < deadline_; }

  // The files change one by one, so that for a while the cache shows two transactions.
  Task<Status> invalidate_files(std::span<const client::FileVersion> files) override {
    ++call_count;
    for (const client::FileVersion& file : files) {
      if (delay > 0s) co_await client_.get_runtime().sleep_for(delay);
      versions_[file.attributes.inode] = file;
      ++invalidated_file_count;
    }
    co_return {};
  }

  void record_view(Txid txid) override { view_txid = txid; }
  void set_lease_deadline(MonotonicTime deadline) override { deadline_ = deadline; }
  void set_lease_lost(InodeId /*file*/, bool /*is_lost*/) override {}

  Duration delay{};  // Of the invalidation of each file.
  size_t call_count = 0;
  size_t invalidated_file_count = 0;
  Txid view_txid = 0;

 private:
  client::Client& client_;
  absl::flat_hash_map<InodeId, client::FileVersion> versions_;
  MonotonicTime deadline_ = MonotonicTime::max();
};

}  // namespace quorumfs

#pragma once

#include <map>

#include "base/notifier.h"
#include "base/task_scope.h"
#include "client/client.h"
#include "mount/coherence/open_file.h"

namespace quorumfs::mount {

// Joins consecutive small writes to a file into one mutation, for MountOptions::buffers_writes. A
// failure is stored in the `write_status` of the OpenFile, which must outlive its buffer.
class WriteBuffers {
 public:
  // A buffer counts as written once this has returned for its result.
  using ResultHandler = absl::AnyInvocable<Task<Status>(const MutationResult&)>;

  WriteBuffers(Runtime& runtime, client::Client& client, ResultHandler on_commit)
      : runtime_(runtime), client_(client), on_commit_(std::move(on_commit)) {}

  // Returns false if the caller must write `data` itself; earlier writes have been sent by then.
  // An `offset` of nullopt appends.
  Task<bool> buffer_write(OpenFile& file, std::optional<uint64_t> offset, std::string_view data);

  bool has_buffer(InodeId inode) const { return buffers_.contains(inode); }

  // Returns when the writes that are buffered for `inode` have committed or failed.
  Task<> flush_buffer(InodeId inode);

 private:
  struct WriteBuffer {
    OpenFile* file = nullptr;
    std::optional<uint64_t> offset;
    std::string data;
    bool is_sealed = false;
    Notifier sealed;
    Notifier finished;
  };

  bool extend_buffer(const OpenFile& file, std::optional<uint64_t> offset, std::string_view data);
  Task<> send_buffer(InodeId inode);

  Runtime& runtime_;
  client::Client& client_;
  ResultHandler on_commit_;
  std::map<InodeId, WriteBuffer> buffers_;
  TaskScope tasks_;
};

}  // namespace quorumfs::mount

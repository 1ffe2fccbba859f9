#pragma once

#include <map>

#include "base/notifier.h"
#include "base/task_scope.h"
#include "client/client.h"
#include "mount/coherence/dirty_ranges.h"
#include "mount/coherence/open_file.h"

namespace quorumfs::mount {

// Joins the small writes to a file into few mutations, for MountOptions::buffers_writes. A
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

  // Like Client::read_file_data, and shows the buffered writes. It sends those of other handles.
  Task<Result<client::FileData>> read_file(client::FileHandle& file, uint64_t offset,
                                           uint64_t size);

  bool has_buffer(InodeId inode) const { return buffers_.contains(inode); }

  // Returns when the writes that are buffered for `inode` have committed or failed.
  Task<> flush_buffer(InodeId inode);

 private:
  struct WriteBuffer {
    uint64_t id = 0;
    OpenFile* file = nullptr;
    bool appends = false;  // The offsets of `ranges` then count from the end of the file.
    DirtyRanges ranges;
    bool is_sealed = false;
    Notifier sealed;
    Notifier finished;
  };

  struct Transfer {
    std::vector<DirtyRanges::Range> ranges;
    size_t next_index = 0;
  };

  WriteBuffer* find_open_buffer(const client::FileHandle& file);
  bool has_space_for(std::string_view data) const;
  bool extend_buffer(const OpenFile& file, std::optional<uint64_t> offset, std::string_view data);
  Task<> send_buffer(InodeId inode);
  Task<Status> send_ranges(const WriteBuffer& buffer, Transfer& transfer);

  Runtime& runtime_;
  client::Client& client_;
  ResultHandler on_commit_;
  std::map<InodeId, WriteBuffer> buffers_;
  uint64_t last_buffer_id_ = 0;
  uint64_t total_size_ = 0;
  TaskScope tasks_;
};

}  // namespace quorumfs::mount

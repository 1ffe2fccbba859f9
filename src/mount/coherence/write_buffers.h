#pragma once

#include <list>
#include <map>

#include "base/notifier.h"
#include "base/task_scope.h"
#include "client/client.h"
#include "mount/coherence/dirty_ranges.h"
#include "mount/coherence/open_file.h"

namespace quorumfs::mount {

// Answers writes from memory, for MountOptions::buffers_writes. It joins small ones into few
// mutations. The buffers of a file commit in order, but their data travels concurrently. A failure
// is stored in the `write_status` of the OpenFile, which must outlive its buffers, and discards the
// later ones.
class WriteBuffers {
 public:
  // A buffer counts as written once this has returned for its result.
  using ResultHandler = absl::AnyInvocable<Task<Status>(const MutationResult&)>;

  WriteBuffers(Runtime& runtime, client::Client& client, ResultHandler on_commit)
      : runtime_(runtime), client_(client), on_commit_(std::move(on_commit)) {}

  // Returns false if the caller must write `data` itself; earlier writes have been sent by then.
  // An `offset` of nullopt appends.
  Task<bool> buffer_write(OpenFile& file, std::optional<uint64_t> offset, Buffer data);

  // Returns the range if the writes through `file` that have not been sent cover all of it.
  std::optional<Buffer> find_buffered_bytes(const client::FileHandle& file, uint64_t offset,
                                            uint64_t size);

  // Like Client::read_file_data, and shows the buffered writes. It sends those of other handles.
  Task<Result<client::FileData>> read_file(client::FileHandle& file, uint64_t offset,
                                           uint64_t size);

  bool has_buffer(InodeId inode) const { return queues_.contains(inode); }

  // Returns when the writes that are buffered for `inode` have committed or failed.
  Task<> flush_buffer(InodeId inode);

  // The same for all files. Fails if one of those writes has.
  Task<Status> flush_all_buffers();

 private:
  static constexpr size_t kMinQueueLength = 2;
  static constexpr size_t kMaxQueueLength = 8;

  struct Piece {
    uint64_t offset = 0;
    Buffer data;
  };

  struct WriteBuffer {
    uint64_t id = 0;
    bool appends = false;       // The offsets then count from the end of the file.
    DirtyRanges ranges;         // Until it is sealed.
    std::vector<Piece> pieces;  // From then on.
    size_t next_piece_index = 0;
    uint64_t size = 0;
    bool is_sealed = false;
    Notifier sealed;
  };

  // The buffers of one file, oldest first. There is at least one, and all but the last are sealed.
  struct Queue {
    OpenFile* file = nullptr;
    std::list<WriteBuffer> buffers;
    bool is_flushing = false;  // It takes no further buffer.
    Notifier buffer_finished;
    Notifier emptied;
  };

  static void seal_buffer(WriteBuffer& buffer);
  WriteBuffer* find_open_buffer(const client::FileHandle& file);
  bool has_space_for(const Buffer& data) const;
  bool extend_buffer(const OpenFile& file, std::optional<uint64_t> offset, const Buffer& data);
  Task<> send_buffer(Queue& queue, WriteBuffer& buffer);
  Task<Status> send_pieces(OpenFile& file, WriteBuffer& buffer);
  Task<> record_result(OpenFile& file, Result<MutationResult> result);
  void adapt_queue_length(Duration latency);

  Runtime& runtime_;
  client::Client& client_;
  ResultHandler on_commit_;
  std::map<InodeId, Queue> queues_;
  uint64_t last_buffer_id_ = 0;
  uint64_t total_size_ = 0;
  uint64_t failure_count_ = 0;
  Error last_failure_;
  size_t max_queue_length_ = kMinQueueLength;
  TaskScope tasks_;
};

}  // namespace quorumfs::mount

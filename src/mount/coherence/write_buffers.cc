#include "mount/coherence/write_buffers.h"

namespace quorumfs::mount {
namespace {

constexpr size_t kMaxFileCount = 64;
// No second write of this size would fit in its chunk, so a larger one is sent at once.
constexpr size_t kMaxJoinedWriteSize = kMaxChunkSize / 2;
constexpr size_t kMaxTotalSize = 32 * kMiB;
constexpr size_t kMaxConcurrentWriteCount = 256;
constexpr Duration kMaxBufferAge = 1s;
// Every flush waits for the whole queue, so that is kept shorter than this if possible.
constexpr Duration kMaxQueueLatency = 1s;

operation::Write make_write(const OpenFile& file, uint64_t offset, bool appends) {
  return {.location = file.handle->get_location(),
          .offset = offset,
          .appends = appends,
          .is_open = true};
}

}  // namespace

Task<bool> WriteBuffers::buffer_write(OpenFile& file, std::optional<uint64_t> offset, Buffer data) {
  if (extend_buffer(file, offset, data)) co_return true;
  const InodeId inode = file.handle->get_inode();
  while (has_buffer(inode)) {
    Queue& queue = queues_.at(inode);
    seal_buffer(queue.buffers.back());
    if (queue.file == &file && !queue.is_flushing && queue.buffers.size() < max_queue_length_ &&
        has_space_for(data)) {
      break;
    }
    co_await queue.buffer_finished.wait();
  }
  if (!has_space_for(data) || (!has_buffer(inode) && queues_.size() == kMaxFileCount))
    co_return false;
  Queue& queue = queues_[inode];
  queue.file = &file;
  WriteBuffer& buffer = queue.buffers.emplace_back();
  buffer.id = ++last_buffer_id_;
  buffer.appends = !offset;
  if (!extend_buffer(file, offset, data)) {
    buffer.size = data.size();
    total_size_ += data.size();
    buffer.pieces.push_back({offset.value_or(0), std::move(data)});
    buffer.is_sealed = true;
  }
  tasks_.spawn(send_buffer(queue, buffer));
  co_return true;
}

std::optional<Buffer> WriteBuffers::find_buffered_bytes(const client::FileHandle& file,
                                                        uint64_t offset, uint64_t size) {
  const WriteBuffer* buffer = find_open_buffer(file);
  if (buffer == nullptr || buffer->appends || !buffer->ranges.covers_range(offset, size))
    return std::nullopt;
  return buffer->ranges.overlay_bytes({}, offset, size);
}

Task<Result<client::FileData>> WriteBuffers::read_file(client::FileHandle& file, uint64_t offset,
                                                       uint64_t size) {
  const InodeId inode = file.get_inode();
  if (const WriteBuffer* buffer = find_open_buffer(file); buffer != nullptr && !buffer->appends) {
    const uint64_t buffer_id = buffer->id;
    while (has_buffer(inode) && queues_.at(inode).buffers.front().id < buffer_id) {
      co_await queues_.at(inode).buffer_finished.wait();
    }
    client::FileData data = QFS_CO_TRY(co_await client_.read_file_data(file, offset, size));
    buffer = find_open_buffer(file);
    if (buffer != nullptr && buffer->id == buffer_id) {
      data.bytes = {buffer->ranges.overlay_bytes(data.bytes, offset, size)};
      co_return data;
    }
  }
  if (has_buffer(inode)) co_await flush_buffer(inode);
  co_return co_await client_.read_file_data(file, offset, size);
}

Task<> WriteBuffers::flush_buffer(InodeId inode) {
  if (!has_buffer(inode)) co_return;
  Queue& queue = queues_.at(inode);
  queue.is_flushing = true;
  seal_buffer(queue.buffers.back());
  co_await queue.emptied.wait();
}

Task<Status> WriteBuffers::flush_all_buffers() {
  const uint64_t failure_count = failure_count_;
  std::vector<InodeId> inodes;
  for (auto& [inode, queue] : queues_) {
    seal_buffer(queue.buffers.back());
    inodes.push_back(inode);
  }
  for (const InodeId inode : inodes) co_await flush_buffer(inode);
  if (failure_count_ != failure_count) co_return last_failure_;
  co_return {};
}

void WriteBuffers::seal_buffer(WriteBuffer& buffer) {
  if (std::exchange(buffer.is_sealed, true)) return;
  for (const DirtyRanges::Range& range : buffer.ranges.take_ranges(kMaxChunkSize)) {
    buffer.pieces.push_back({range.offset, Buffer::copy_from(range.data)});
  }
  buffer.sealed.notify_all();
}

// Returns null unless `file` has a buffer that is not being sent.
WriteBuffers::WriteBuffer* WriteBuffers::find_open_buffer(const client::FileHandle& file) {
  const auto entry = queues_.find(file.get_inode());
  if (entry == queues_.end() || entry->second.file->handle.get() != &file) return nullptr;
  WriteBuffer& buffer = entry->second.buffers.back();
  return buffer.is_sealed ? nullptr : &buffer;
}

bool WriteBuffers::has_space_for(const Buffer& data) const {
  return data.size() <= kMaxChunkSize && total_size_ + data.size() <= kMaxTotalSize;
}

// Returns false unless the write fits in the buffer of `file`.
bool WriteBuffers::extend_buffer(const OpenFile& file, std::optional<uint64_t> offset,
                                 const Buffer& data) {
  WriteBuffer* buffer = find_open_buffer(*file.handle);
  if (buffer == nullptr || buffer->appends == offset.has_value() ||
      data.size() > kMaxJoinedWriteSize || !has_space_for(data)) {
    return false;
  }
  DirtyRanges& ranges = buffer->ranges;
  // A buffer without gaps is one mutation, so other hosts see a sequential writer's bytes in order.
  if (!ranges.has_gaps() && buffer->size + data.size() > kMaxChunkSize) return false;
  ranges.add_write(offset.value_or(buffer->size), data.view());
  total_size_ += ranges.get_byte_count() - std::exchange(buffer->size, ranges.get_byte_count());
  return true;
}

Task<> WriteBuffers::send_buffer(Queue& queue, WriteBuffer& buffer) {
  if (!buffer.is_sealed) co_await runtime_.wait_for(buffer.sealed, kMaxBufferAge);
  seal_buffer(buffer);
  OpenFile& file = *queue.file;
  const MonotonicTime start_time = runtime_.get_time();
  const auto is_first = [&] { return &queue.buffers.front() == &buffer; };
  std::optional<client::StagedData> staged;
  if (!is_first() && buffer.pieces.size() == 1) {
    const operation::Write write = make_write(file, buffer.pieces.front().offset, buffer.appends);
    staged =
        co_await client_.stage_data(*file.handle, write, std::move(buffer.pieces.front().data));
  }
  while (!is_first()) co_await queue.buffer_finished.wait();
  if (!staged) {
    std::vector<Task<Status>> senders;
    while (senders.size() < std::min(buffer.pieces.size(), kMaxConcurrentWriteCount)) {
      senders.push_back(send_pieces(file, buffer));
    }
    std::ignore = co_await run_concurrently(std::move(senders));
  } else if (file.write_status) {
    const operation::Write write = make_write(file, buffer.pieces.front().offset, buffer.appends);
    co_await record_result(
        file, co_await client_.write_staged_data(*file.handle, write, std::move(*staged)));
  }
  if (buffer.size > kMaxJoinedWriteSize) adapt_queue_length(runtime_.get_time() - start_time);
  total_size_ -= buffer.size;
  queue.buffers.pop_front();
  if (queue.buffers.empty()) queue.emptied.notify_all();
  queue.buffer_finished.notify_all();
  if (queue.buffers.empty()) queues_.erase(file.handle->get_inode());
}

// It always succeeds, so that a failure cancels no mutation of another sender.
Task<Status> WriteBuffers::send_pieces(OpenFile& file, WriteBuffer& buffer) {
  while (buffer.next_piece_index < buffer.pieces.size() && file.write_status) {
    Piece& piece = buffer.pieces[buffer.next_piece_index++];
    const operation::Write write = make_write(file, piece.offset, buffer.appends);
    co_await record_result(
        file, co_await client_.mutate_file(*file.handle, write, std::move(piece.data)));
  }
  co_return {};
}

Task<> WriteBuffers::record_result(OpenFile& file, Result<MutationResult> result) {
  if (result) {
    std::ignore = co_await on_commit_(*result);
  } else {
    ++failure_count_;
    file.write_status = last_failure_ = result.error();
  }
}

// Between the two limits the length stays, so it does not oscillate.
void WriteBuffers::adapt_queue_length(Duration latency) {
  if (latency < kMaxQueueLatency / 2)
    max_queue_length_ = std::min(max_queue_length_ + 1, kMaxQueueLength);
  if (latency > kMaxQueueLatency)
    max_queue_length_ = std::max(max_queue_length_ - 1, kMinQueueLength);
}

}  // namespace quorumfs::mount

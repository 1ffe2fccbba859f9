#include "mount/coherence/write_buffers.h"

namespace quorumfs::mount {
namespace {

constexpr size_t kMaxBufferCount = 64;
constexpr size_t kMaxWriteSize = 128 * kKiB;
// A buffer without gaps is one mutation, so other hosts see a sequential writer's bytes in order.
constexpr size_t kMaxSequentialSize = 256 * kKiB;
constexpr size_t kMaxTotalSize = 32 * kMiB;
constexpr size_t kMaxConcurrentWriteCount = 256;
constexpr Duration kMaxBufferAge = 1s;

}  // namespace

Task<bool> WriteBuffers::buffer_write(OpenFile& file, std::optional<uint64_t> offset,
                                      std::string_view data) {
  if (extend_buffer(file, offset, data)) co_return true;
  const InodeId inode = file.handle->get_inode();
  while (has_buffer(inode)) co_await flush_buffer(inode);
  if (!has_space_for(data) || buffers_.size() == kMaxBufferCount) co_return false;
  WriteBuffer& buffer = buffers_[inode];
  buffer.id = ++last_buffer_id_;
  buffer.file = &file;
  buffer.appends = !offset;
  extend_buffer(file, offset, data);
  tasks_.spawn(send_buffer(inode));
  co_return true;
}

Task<Result<client::FileData>> WriteBuffers::read_file(client::FileHandle& file, uint64_t offset,
                                                       uint64_t size) {
  const InodeId inode = file.get_inode();
  if (const WriteBuffer* buffer = find_open_buffer(file); buffer != nullptr && !buffer->appends) {
    const uint64_t buffer_id = buffer->id;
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
  WriteBuffer& buffer = buffers_.at(inode);
  buffer.is_sealed = true;
  buffer.sealed.notify_all();
  co_await buffer.finished.wait();
}

// Returns null unless `file` has a buffer that is not being sent.
WriteBuffers::WriteBuffer* WriteBuffers::find_open_buffer(const client::FileHandle& file) {
  const auto entry = buffers_.find(file.get_inode());
  if (entry == buffers_.end()) return nullptr;
  WriteBuffer& buffer = entry->second;
  return !buffer.is_sealed && buffer.file->handle.get() == &file ? &buffer : nullptr;
}

bool WriteBuffers::has_space_for(std::string_view data) const {
  return data.size() <= kMaxWriteSize && total_size_ + data.size() <= kMaxTotalSize;
}

// Returns false unless the write fits in the buffer of `file`.
bool WriteBuffers::extend_buffer(const OpenFile& file, std::optional<uint64_t> offset,
                                 std::string_view data) {
  WriteBuffer* buffer = find_open_buffer(*file.handle);
  if (buffer == nullptr || buffer->appends == offset.has_value() || !has_space_for(data)) {
    return false;
  }
  DirtyRanges& ranges = buffer->ranges;
  const uint64_t old_size = ranges.get_byte_count();
  if (!ranges.has_gaps() && old_size + data.size() > kMaxSequentialSize) return false;
  ranges.add_write(offset.value_or(old_size), data);
  total_size_ += ranges.get_byte_count() - old_size;
  return true;
}

Task<> WriteBuffers::send_buffer(InodeId inode) {
  WriteBuffer& buffer = buffers_.at(inode);
  if (!buffer.is_sealed) co_await runtime_.wait_for(buffer.sealed, kMaxBufferAge);
  buffer.is_sealed = true;
  const uint64_t size = buffer.ranges.get_byte_count();
  Transfer transfer{buffer.ranges.take_ranges(kMaxChunkSize)};
  std::vector<Task<Status>> senders;
  while (senders.size() < std::min(transfer.ranges.size(), kMaxConcurrentWriteCount)) {
    senders.push_back(send_ranges(buffer, transfer));
  }
  std::ignore = co_await run_concurrently(std::move(senders));
  total_size_ -= size;
  buffer.finished.notify_all();
  buffers_.erase(inode);
}

// It always succeeds, so that a failure cancels no mutation of another sender.
Task<Status> WriteBuffers::send_ranges(const WriteBuffer& buffer, Transfer& transfer) {
  client::FileHandle& handle = *buffer.file->handle;
  while (transfer.next_index < transfer.ranges.size()) {
    DirtyRanges::Range& range = transfer.ranges[transfer.next_index++];
    const operation::Write write{.location = handle.get_location(),
                                 .offset = range.offset,
                                 .appends = buffer.appends,
                                 .is_open = true};
    Buffer data = Buffer::copy_from(std::exchange(range.data, {}));
    const auto result = co_await client_.mutate_file(handle, write, std::move(data));
    if (result) {
      std::ignore = co_await on_commit_(*result);
    } else {
      buffer.file->write_status = result.error();
      transfer.next_index = transfer.ranges.size();
    }
  }
  co_return {};
}

}  // namespace quorumfs::mount

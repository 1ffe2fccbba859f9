#include "mount/coherence/write_buffers.h"

namespace quorumfs::mount {
namespace {

constexpr size_t kMaxBufferCount = 64;
constexpr size_t kMaxBufferSize = 256 * kKiB;
constexpr Duration kMaxBufferAge = 1s;

}  // namespace

Task<bool> WriteBuffers::buffer_write(OpenFile& file, std::optional<uint64_t> offset,
                                      std::string_view data) {
  if (extend_buffer(file, offset, data)) co_return true;
  const InodeId inode = file.handle->get_inode();
  while (has_buffer(inode)) co_await flush_buffer(inode);
  if (data.size() > kMaxBufferSize / 2 || buffers_.size() == kMaxBufferCount) co_return false;
  WriteBuffer& buffer = buffers_[inode];
  buffer.file = &file;
  buffer.offset = offset;
  buffer.data = data;
  tasks_.spawn(send_buffer(inode));
  co_return true;
}

Task<> WriteBuffers::flush_buffer(InodeId inode) {
  if (!has_buffer(inode)) co_return;
  WriteBuffer& buffer = buffers_.at(inode);
  buffer.is_sealed = true;
  buffer.sealed.notify_all();
  co_await buffer.finished.wait();
}

// Returns false unless the write continues the file's buffer and fits in it.
bool WriteBuffers::extend_buffer(const OpenFile& file, std::optional<uint64_t> offset,
                                 std::string_view data) {
  const auto entry = buffers_.find(file.handle->get_inode());
  if (entry == buffers_.end()) return false;
  WriteBuffer& buffer = entry->second;
  const bool is_consecutive =
      buffer.offset ? offset == *buffer.offset + buffer.data.size() : !offset;
  if (buffer.is_sealed || buffer.file != &file || !is_consecutive ||
      buffer.data.size() + data.size() > kMaxBufferSize) {
    return false;
  }
  buffer.data += data;
  return true;
}

Task<> WriteBuffers::send_buffer(InodeId inode) {
  WriteBuffer& buffer = buffers_.at(inode);
  if (!buffer.is_sealed) co_await runtime_.wait_for(buffer.sealed, kMaxBufferAge);
  buffer.is_sealed = true;
  client::FileHandle& handle = *buffer.file->handle;
  const operation::Write write{.location = handle.get_location(),
                               .offset = buffer.offset.value_or(0),
                               .appends = !buffer.offset,
                               .is_open = true};
  Buffer data = Buffer::copy_from(std::exchange(buffer.data, {}));
  const auto result = co_await client_.mutate_file(handle, write, std::move(data));
  if (!result) buffer.file->write_status = result.error();
  if (result) std::ignore = co_await on_commit_(*result);
  buffer.finished.notify_all();
  buffers_.erase(inode);
}

}  // namespace quorumfs::mount

#include "consensus/log_file.h"

#include <algorithm>

#include "base/log.h"
#include "io/read_retry.h"
#include "io/write_retry.h"

namespace quorumfs::consensus {
namespace {

constexpr const char* kPath = "log/entries";
constexpr const char* kTemporaryPath = "log/entries.new";
constexpr uint64_t kRingFileOffset = LogFile::kSlotCount * kDiskBlockSize;
constexpr uint64_t kPreallocationSize = kMiB;
constexpr Duration kFullDiskRetryInterval = 1s;

}  // namespace

Task<Result<std::unique_ptr<LogFile>>> LogFile::open(Runtime& runtime, Disk& disk) {
  auto file = QFS_CO_TRY(
      co_await disk.open_file(kPath, {.create = true, .direct = true, .is_exclusive = true}));
  // The previous process may have ended during a write, which is then readable but not durable.
  QFS_CO_TRY(co_await file->sync());
  const uint64_t file_size = QFS_CO_TRY(co_await file->get_size());
  co_return std::make_unique<LogFile>(runtime, std::move(file), file_size);
}

Task<Status> LogFile::replace_contents(Disk& disk, Buffer blocks) {
  const auto file = QFS_CO_TRY(co_await disk.open_file(kTemporaryPath, {.create = true}));
  QFS_CO_TRY(co_await file->truncate(0));
  QFS_CO_TRY(co_await file->write(0, {std::move(blocks)}));
  QFS_CO_TRY(co_await file->sync());
  co_return co_await disk.rename_file(kTemporaryPath, kPath);
}

LogFile::LogFile(Runtime& runtime, std::shared_ptr<File> file, uint64_t file_size)
    : runtime_(runtime),
      file_(std::move(file)),
      allocated_size_(
          align_down(file_size - std::min(file_size, kRingFileOffset), kDiskBlockSize)) {}

Task<Result<Buffer>> LogFile::read_slot(size_t index) {
  Result<Buffer> block = co_await read_with_retries(*file_, index * kDiskBlockSize, kDiskBlockSize);
  if (block) co_return block;
  const size_t other_index = (index + 1) % kSlotCount;
  QFS_CO_TRY(co_await read_with_retries(*file_, other_index * kDiskBlockSize, kDiskBlockSize));
  QFS_LOG(error, "cannot read a superblock of {}: index={}: {}", kPath, index, block.error());
  co_return Buffer();
}

Task<Buffer> LogFile::read_ring(uint64_t offset, size_t size) {
  offset %= ring_size_;
  Buffer blocks = Buffer::allocate(size);
  const std::span output(blocks.mutable_data(), size);
  const size_t first_size = std::min(size, ring_size_ - offset);
  co_await read_blocks(kRingFileOffset + offset, output.first(first_size));
  if (first_size < size) co_await read_blocks(kRingFileOffset, output.subspan(first_size));
  co_return blocks;
}

Task<> LogFile::read_blocks(uint64_t file_offset, std::span<char> output) {
  const Result<Buffer> bytes = co_await read_with_retries(*file_, file_offset, output.size());
  if (!bytes && output.size() > kDiskBlockSize) {
    // Isolates the unreadable blocks, which may lie outside the live part of the ring.
    const size_t half_size = align_up(output.size() / 2, kDiskBlockSize);
    co_await read_blocks(file_offset, output.first(half_size));
    co_await read_blocks(file_offset + half_size, output.subspan(half_size));
    co_return;
  }
  if (!bytes) QFS_LOG(error, "cannot read {}: offset={}: {}", kPath, file_offset, bytes.error());
  const size_t size = bytes ? bytes->view().copy(output.data(), output.size()) : 0;
  std::ranges::fill(output.subspan(size), 0);
}

Task<> LogFile::write_slot(size_t index, Buffer block) {
  return write_blocks(index * kDiskBlockSize, std::move(block));
}

Task<> LogFile::write_ring(uint64_t offset, Buffer blocks) {
  offset %= ring_size_;
  const size_t first_size = std::min(blocks.size(), ring_size_ - offset);
  while (allocated_size_ < offset + first_size) co_await allocation_grew_.wait();
  co_await write_blocks(kRingFileOffset + offset, blocks.slice(0, first_size));
  if (first_size < blocks.size()) {
    co_await write_blocks(kRingFileOffset, blocks.slice(first_size, blocks.size() - first_size));
  }
}

Task<> LogFile::write_blocks(uint64_t file_offset, Buffer blocks) {
  auto write = [this, file_offset, blocks = std::move(blocks)] {
    return file_->write_durably(file_offset, {blocks});
  };
  return write_or_abort(runtime_, std::move(write), kFullDiskRetryInterval);
}

Task<> LogFile::preallocate_ring() {
  if (allocated_size_ >= ring_size_) co_return;
  Buffer zeros = Buffer::allocate_aligned(kPreallocationSize);
  std::fill_n(zeros.mutable_data(), zeros.size(), 0);
  while (allocated_size_ < ring_size_) {
    const size_t size = std::min(zeros.size(), ring_size_ - allocated_size_);
    co_await write_blocks(kRingFileOffset + allocated_size_, zeros.slice(0, size));
    allocated_size_ += size;
    allocation_grew_.notify_all();
  }
}

}  // namespace quorumfs::consensus
